"""Senders, who send, repeat and cancel commands, an admin who releases them, and a reader of their feed."""

import base64
import hashlib
import os
import random
import threading
import time
from functools import partial
from pathlib import Path
from time import time as now

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from readers import Reader, Refused, repeat
from world import Record, World, spawn

DISPATCH = "dispatch"
BUSY_VAN = 2  # It gets so many that its mailbox fills, and forgets.
LONG_LIFE_S = 86400


class Caller(Reader):
    def ask(self, verb, vans, name, **body):
        """Records the call before it is made, since one that gets no answer may still take effect."""
        t0, facts = now(), {"verb": verb, "id": name, "vs": [van["v"] for van in vans]}
        self.record("mail_call", t0=t0, **facts)
        body = {"vehicles": [van["session"] for van in vans], **({"id": name} if name else {}), **body}
        answer = self.call("commands" + f"/{verb}" * (verb != "send"), body=body)
        known = self.world.vans()
        refused = [[known[it["session"]]["v"], it["reason"]] for it in answer["refused"]]
        self.record("mail_answer", t0=t0, **facts, told=self.told(answer), refused=refused, host=self.host)
        return answer

    def told(self, answer):
        known = self.world.vans()
        return [{"v": known[it["session"]]["v"], **it} for it in answer["commands"]]

    def follow(self, feed):
        """Reads a feed to its end. `feed` has its id, its cursors, and the latest that it has given of each command."""
        t0 = now()
        for root in self.call("commands/feed")["next"]:
            if root not in feed["roots"]:
                feed["roots"].add(root)
                feed["cursors"].add(root)
        behind = set(feed["cursors"])
        while behind:
            asked, cursor = now(), behind.pop()
            try:
                page = self.call("commands/feed", cursor=cursor)
            except Refused as refused:
                # One from before an upgrade names no history. After a loss, the guide says to begin again.
                if refused.status == 400 and cursor.count("-") == 1:
                    feed.update(roots=set(), cursors=set())
                raise
            if told := self.told(page):
                self.record("mail_page", t0=asked, feed=feed["id"], told=told, host=self.host)
            feed["latest"].update({(it["v"], it["id"]): it for it in told})
            feed["cursors"] = feed["cursors"] - {cursor} | set(page["next"])
            behind |= set(page["next"]) - {cursor}
        self.record("mail_caught_up", t0=t0, feed=feed["id"])
        return feed["latest"].values()


def new_feed():
    return {"id": os.urandom(4).hex(), "roots": set(), "cursors": set(), "latest": {}}


class Sender(Caller):
    def __init__(self, world, record, dice, name=DISPATCH):
        super().__init__(world, record, dice, f"credentials/{name}.sender")
        pem = Path(world.get()["dir"], self.role, "key.pem").read_bytes()
        self.name, self.key = name, load_pem_private_key(pem, None)

    def sign(self, vans, life_s=LONG_LIFE_S, setting="", name=None, payload=None):
        """As docs/commands.md specifies. It gives the arguments of `send`."""
        name, issued = name or os.urandom(16).hex(), int(now() * 1000)
        expires = issued + int(life_s * 1000)
        payload = os.urandom(self.dice.choice([0, 16, 16, 16, 300, 1024])) if payload is None else payload
        command = bytes.fromhex(name) + issued.to_bytes(8, "big") + expires.to_bytes(8, "big")
        command += bytes([len(setting)]) + setting.encode() + len(payload).to_bytes(2, "big") + payload
        claim = lambda van: (
            b"wrenfield command" + bytes.fromhex(van["session"]) + hashlib.sha256(command).digest()
        )
        content = {"issued_ms": issued, "expires_ms": expires, "setting": setting}
        self.record(
            "signed",
            id=name,
            vs=[van["v"] for van in vans],
            content={**content, "sender": self.name, "payload": hashlib.sha256(payload).hexdigest()},
        )
        vehicles = [{"session": it["session"], "signature": self.key.sign(claim(it)).hex()} for it in vans]
        return vans, name, {**content, "payload": base64.b64encode(payload).decode(), "vehicles": vehicles}

    def send(self, vans, name, body):
        return self.ask("send", vans, name, **body)

    def do_anything(self, signed):
        dice, fleet = self.dice, self.world.get()["vans"]
        act = dice.choice(5 * ["send"] + 2 * ["cancel", "status", "repeat"] + ["sign again", "abandon"])
        if act == "send" or not signed:
            vans = [fleet[BUSY_VAN]] if dice.random() < 0.3 else dice.sample(fleet, dice.choice([1, 1, 3]))
            life_s = dice.uniform(0.5, 8) if dice.random() < 0.2 else LONG_LIFE_S
            signed.append(self.sign(vans, life_s, dice.choice(["", "", "", "a", "b"])))
            return self.send(*signed[-1])
        vans, name, body = dice.choice(signed[-dice.choice([1, 5] + [10**6] * (act != "sign again")) :])
        if act == "repeat":
            self.send(vans, name, body)
        elif act != "sign again":
            self.ask(act, vans, name)
        elif body["expires_ms"] > (now() + 3600) * 1000 and all(van["v"] != BUSY_VAN for van in vans):
            payload = base64.b64decode(body["payload"])  # As `command send --key` does.
            self.send(*self.sign(vans, setting=body["setting"], name=name, payload=payload))


def senders(root, seed):
    world, record, feeds, held = World(root), Record(f"{root}/record", "senders"), {}, []
    while not world.get()["has_sender"]:
        time.sleep(0.1)

    def send(signed, sender):
        if world.get()["loaded"]:
            sender.do_anything(signed)

    def follow(reader):
        feed = feeds.setdefault(world.get()["dir"], new_feed())
        held[:] = [it for it in reader.follow(feed) if it["state"] == "held"]

    def release(admin):
        """One command at a time, so that the rest must stay held."""
        if world.get()["loaded"] and (choices := held[:]):
            command = admin.dice.choice(choices)
            admin.ask("release", [world.get()["vans"][command["v"]]], command["id"])

    common = lambda job: (world, record, random.Random(f"{seed} commands {job}"))
    for n in range(3):
        spawn(record, repeat, partial(send, []), 0.2, Sender(*common(n)))
    spawn(record, repeat, follow, 0.5, Caller(*common("follow")))
    spawn(record, repeat, release, 0.5, Caller(*common("release"), "admin"))
    threading.Event().wait()
