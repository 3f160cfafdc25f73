"""Senders send, repeat and cancel commands while servers are killed, paused and emptied, shards split and keys change.
Every answer is recorded, and judged against what the vehicles were handed. Arguments: a seed, and seconds of faults."""

import base64
import copy
import hashlib
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from group import Group, verdict
from https import call, dead, panics
from python_fleet import Fleet

SENDERS, VANS = 8, 64
SENDER = "credentials/dispatch.sender"
seed, seconds = int(sys.argv[1]), int(sys.argv[2])

group = Group([2, 2, 2]).found()
group.must("credential", "issue", "sender", "dispatch")
key = load_pem_private_key(Path(f"{group.dir}/{SENDER}/key.pem").read_bytes(), None)
fleet = Fleet(group, VANS, loss=0.03)
sent = {van.session: [] for van in fleet.vans}  # in the order that they were accepted
strange, is_over = [], threading.Event()


def ask(method, path, body=...):
    """Repeats a call, at any server, until it is answered."""
    while (answer := call(group, random.randint(1, 6), SENDER, method, path, body, timeout=3))[0] != 200:
        if 400 <= answer[0] < 500 and answer[0] not in (409, 429):
            strange.append(answer)
        time.sleep(0.1)
    return answer[1]


def signed(session, payload):
    name, now = os.urandom(16), int(time.time() * 1000)
    dates = now.to_bytes(8, "big") + (now + 3_600_000).to_bytes(8, "big")
    digest = hashlib.sha256(name + dates + b"\0" + len(payload).to_bytes(2, "big") + payload).digest()
    signature = key.sign(b"wrenfield command" + bytes.fromhex(session) + digest)
    return {
        "id": name.hex(),
        "issued_ms": now,
        "expires_ms": now + 3_600_000,
        "payload": base64.b64encode(payload).decode(),
        "vehicles": [{"session": session, "signature": signature.hex()}],
    }


def send(sessions, rng):
    while not is_over.wait(0.15):
        session, payload = rng.choice(sessions), rng.randbytes(rng.choice([16, 16, 16, 300, 1024]))
        body = signed(session, payload)
        if refused := ask("POST", "/v1/commands", body)["refused"]:
            strange.extend(it for it in refused if it["reason"] != "mailbox_full")
            continue
        record = {"id": body["id"], "payload": payload, "is_cancelled": False}
        sent[session].append(record)
        if rng.random() < 0.3:
            time.sleep(rng.random() * 0.3)
            answer = ask("POST", "/v1/commands/cancel", {"id": body["id"], "vehicles": [session]})
            record["is_cancelled"] = not answer["refused"]
        if rng.random() < 0.3:
            strange.extend(ask("POST", "/v1/commands", body)["refused"])


latest = {}


def follow():
    """It keeps one set of cursors through all the faults and splits."""
    cursors = set(ask("GET", "/v1/commands/feed")["next"])
    while True:
        for cursor in list(cursors):
            page = ask("GET", f"/v1/commands/feed?cursor={cursor}")
            latest.update((it["id"], it) for it in page["commands"])
            cursors = cursors - {cursor} | set(page["next"])
        time.sleep(0.2)


def cause_a_fault(rng, fault):
    one, site = rng.randint(1, 6), rng.choice([(1, 2), (3, 4), (5, 6)])
    if fault in ("server", "site", "blackout"):
        victims = {"server": [one], "site": site, "blackout": range(1, 7)}[fault]
        group.kill(*victims)
        time.sleep(2)
        group.start(*victims)
    elif fault == "pause":
        group.servers[one].send_signal(signal.SIGSTOP)
        time.sleep(3)
        group.servers[one].send_signal(signal.SIGCONT)
    elif fault == "empty":
        group.await_health()
        group.restart_empty(one)
        group.await_health()
    elif fault == "split":
        group.run("split", splits.pop() if splits else 0, timeout=20)
    else:
        group.run(*fault.split(), timeout=20)


def judge(sent, handed_over, latest):
    for session, records in sent.items():
        if handed_over[session] != [it["payload"] for it in records if not it["is_cancelled"]]:
            yield f"{session} was not handed just what was accepted and not cancelled, in order"
        for record in records:
            result = base64.b64encode(record["payload"][:20][::-1]).decode()
            seen = latest.get(record["id"], {})
            expected = ("cancelled", None) if record["is_cancelled"] else ("done", result)
            if (seen.get("state"), seen.get("result")) != expected:
                yield f"the feed ends with {seen} for a command that is {expected}"


sessions, rng, splits = list(sent), random.Random(seed), [2, 1, 0]
senders = [
    threading.Thread(target=send, args=(sessions[n::SENDERS], random.Random(f"{seed} {n}")), daemon=True)
    for n in range(SENDERS)
]
for thread in [*senders, threading.Thread(target=follow, daemon=True)]:
    thread.start()
faults, caused, ends = [], 0, time.monotonic() + seconds
while time.monotonic() < ends:
    time.sleep(2 + rng.random() * 2)
    faults = faults or rng.sample(
        ["server", "site", "blackout", "pause", "empty", "split", "rekey", "rekey --fresh"], 8
    )
    print(faults[-1], flush=True)
    cause_a_fault(rng, faults.pop())
    caused += 1
is_over.set()
for thread in senders:
    thread.join(60)

handed_over, ends = {van.session: van.handed_over for van in fleet.vans}, time.monotonic() + 90
while (broken := list(judge(sent, handed_over, latest))) and time.monotonic() < ends:
    time.sleep(1)
broken += [*strange, *panics(group), *dead(group), *(it for it in senders if it.is_alive())]

busiest = max(handed_over, key=lambda it: len(handed_over[it]))
for doctor in (list.pop, list.reverse, lambda it: it.append(it[0])):
    doctored = copy.deepcopy(handed_over)
    doctor(doctored[busiest])
    assert any(judge(sent, doctored, latest)), "the judge passed a doctored record"
assert any(judge(sent, handed_over, {})), "the judge passed an empty feed"

records = [it for records in sent.values() for it in records]
cancelled = sum(it["is_cancelled"] for it in records)
verdict(
    broken,
    f"{len(records)} commands, {cancelled} of them cancelled, through {caused} faults. {broken[:5] or ''}",
)
