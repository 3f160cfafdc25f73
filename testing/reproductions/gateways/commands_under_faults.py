"""Two gateways, of two processes each, fetch and finish commands while senders send and cancel them, servers are killed
and paused, and shards split. Each also tries the other's vehicles. Every answer is recorded, and judged afterwards, as
are doctored copies of the record. Arguments: a seed, and seconds of faults."""

import base64
import copy
import json
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from every_call import signed_command
from group import Group, need, verdict, wait_for
from https import call, dead, panics

SENDER, GATEWAYS, VANS = "dispatch.sender", ("depot", "rival"), 60
MOST = 24  # For each vehicle, so that its mailbox forgets none.
seed, seconds = int(sys.argv[1]), int(sys.argv[2])
group, is_over, is_drained = Group([2, 2, 2]).found(), threading.Event(), threading.Event()


def ask(who, path, body=...):
    """Repeats a call, at any server, until it is answered. Gives when its last try began, and the answer."""
    deadline, method = time.monotonic() + 300, "GET" if body is ... else "POST"
    while (began := time.monotonic()) < deadline:
        server = random.randint(1, 6)
        status, answer = call(group, server, f"credentials/{who}", method, f"/v1/{path}", body, timeout=3)
        if status == 200:
            return began, answer
        need(status in (0, 429, 503), f"{path}: {status} {answer}")
        time.sleep(0.1)
    sys.exit(f"set-up failed: {path} is never answered")


group.must("credential", "issue", "sender", "dispatch")
owners, names = {}, []
for gateway in GATEWAYS:
    group.must("credential", "issue", "gateway", gateway)
    for name in (f"{gateway}-{n}" for n in range(VANS // 2)):
        group.must("enroll", name, "--gateway", gateway)
        owners[ask(SENDER, f"vehicles/{name}")[1]["session"]] = gateway
        names.append(name)
listing = Path(group.root, "names.csv")
listing.write_text("name\n" + "\n".join(names))
sending = group.must("command", "send", "--vehicles", listing, "--payload", "update", "--json")
rollout = json.loads(sending.splitlines()[0])["id"]
record = {
    "sent": {it: [rollout] for it in owners},
    "cancelled": [],
    "fetched": [],  # gateway, session, id, when the call began
    "finished": [],  # session, id, when that was confirmed
    "fed": [],  # gateway, session, whether it showed a result
    "trespasses": [],
    "totals": [],
}


def outcome_of(command):
    return "failed" if int(command[0], 16) % 2 else "done"


def send(sessions, rng):
    while not is_over.wait(0.1):
        if len(record["sent"][session := rng.choice(sessions)]) >= MOST:
            continue
        body = signed_command(group, session)
        if refused := ask(SENDER, "commands", body)[1]["refused"]:
            need(refused[0]["reason"] == "mailbox_full", f"a send was refused: {refused}")
            continue
        record["sent"][session].append(body["id"])
        selection = {"id": body["id"], "vehicles": [session]}
        if rng.random() < 0.4 and not ask(SENDER, "commands/cancel", selection)[1]["refused"]:
            record["cancelled"].append((session, body["id"]))


def relay(gateway, rng):
    receipts = {}
    while not is_drained.wait(0.1):
        errands = {it: {"session": it, "fetch": True} for it in rng.sample(sorted(owners), VANS // 3)}
        for session, errand in errands.items():
            if owners[session] != gateway:
                errand["receipt"] = {"id": record["sent"][session][-1], "outcome": "done", "result": "bm8="}
            elif session in receipts:
                errand["receipt"] = receipts.pop(session)
        began, answer = ask(f"{gateway}.gateway", "commands/relay", {"vehicles": list(errands.values())})
        refused = {it["session"]: it["reason"] for it in answer["refused"]}
        for session, errand in errands.items():
            if refused.get(session) != (None if owners[session] == gateway else "not_given"):
                record["trespasses"].append((gateway, session, refused.get(session)))
            elif session not in refused and "receipt" in errand:
                record["finished"].append((session, errand["receipt"]["id"], time.monotonic()))
        for it in answer["commands"]:
            record["fetched"].append((gateway, it["session"], it["id"], began))
            result = base64.b64encode(it["id"].encode()).decode()
            receipt = {"id": it["id"], "digest": it["digest"], "outcome": outcome_of(it["id"])}
            receipts[it["session"]] = receipt | {"result": result}


def watch():
    while not is_drained.wait(0.2):
        record["totals"].append(ask(SENDER, f"commands/{rollout}/totals")[1]["states"])


def read_feeds():
    for gateway in GATEWAYS:
        done = group.run("command", "feed", "--credentials", f"{group.dir}/credentials/{gateway}.gateway")
        lines = map(json.loads, done.stdout.splitlines())
        record["fed"].extend((gateway, it["session"], "result" in it) for it in lines)


def split(rng):
    while not is_over.wait(seconds / 5):
        if shards := [it for it in group.status().get("shards", []) if it["role"] == "open"]:
            group.run("split", max(shards, key=lambda it: (it["sessions"], rng.random()))["id"]["shard"])
        read_feeds()


def hurt(rng):
    ends = time.monotonic() + seconds
    while time.monotonic() < ends:
        victims = rng.sample(range(1, 7), rng.choice([1, 1, 2, 2, 6]))
        if rng.random() < 0.6:
            group.kill(*victims)
            time.sleep(rng.uniform(0.2, 3))
            group.start(*victims)
        else:
            with group.paused(*victims):
                time.sleep(rng.uniform(0.5, 4))
        time.sleep(rng.uniform(2, 5))


def is_settled():
    looks = (ask(SENDER, f"sessions/{it}/commands")[1]["commands"] for it in owners)
    record["last"] = [(it["session"], it["id"], it["state"], it.get("result")) for one in looks for it in one]
    return all(it[2] not in ("queued", "offered") for it in record["last"])


def faults_in(record):
    cancelled, finished, firsts = set(record["cancelled"]), {}, {it: [] for it in owners}
    for session, command, at in record["finished"]:
        finished[session, command] = min(at, finished.get((session, command), at))
    for gateway, session, command, began in record["fetched"]:
        if owners[session] != gateway:
            yield f"{gateway} fetched for {session}"
        if (session, command) in cancelled or began > finished.get((session, command), began):
            yield f"{command} was given to {session} after it had ended"
        firsts[session] += [command] * (command not in firsts[session])
    wanted = []
    for session, commands in record["sent"].items():
        if firsts[session] != [it for it in commands if (session, it) not in cancelled]:
            yield f"{session} was not given its commands in order"
        for it in commands:
            result = outcome_of(it), base64.b64encode(it.encode()).decode()
            wanted.append((session, it, *(("cancelled", None) if (session, it) in cancelled else result)))
    yield from (f"the last states differ in {it}" for it in set(wanted) ^ set(record["last"]))
    yield from (f"a wrong answer to a gateway: {it}" for it in record["trespasses"])
    yield from (f"a feed showed {it}" for it in record["fed"] if owners[it[1]] != it[0] or it[2])
    ended = [it.get(outcome_of(rollout), 0) for it in record["totals"]]
    yield from (f"the totals were {it}" for it in record["totals"] if sum(it.values()) != VANS)
    if ended != sorted(ended):
        yield "the totals went back"


def doctored():
    gateway, session, command, _ = record["fetched"][0]
    for part, line in (
        ("fetched", (gateway, session, command, time.monotonic())),
        ("fetched", ("nobody", session, command, 0)),
        ("cancelled", (session, command)),
        ("last", (session, command, "done", "bm8=")),
        ("fed", (gateway, session, True)),
        ("totals", {outcome_of(rollout): VANS - 1}),
    ):
        yield copy.deepcopy(record) | {part: [*record[part], line]}


rng = random.Random(seed)
with ThreadPoolExecutor(16) as pool:
    try:
        senders = [pool.submit(send, sorted(owners)[n::4], random.Random(rng.random())) for n in range(4)]
        senders.append(pool.submit(split, random.Random(rng.random())))
        others = [pool.submit(relay, it, random.Random(rng.random())) for it in GATEWAYS * 2]
        others.append(pool.submit(watch))
        hurt(rng)
        is_over.set()
        for it in senders:
            it.result()
        wait_for("every command to end", lambda: any(it.done() for it in others) or is_settled(), 300)
    finally:
        is_over.set()
        is_drained.set()
for it in others:
    it.result()
read_feeds()
need(record["fed"], "the feeds are empty")
faults = [*faults_in(record), *panics(group), *(f"server {it} ended" for it in dead(group))]
need(faults or all(any(faults_in(it)) for it in doctored()), "the judge took a doctored record")
shards = sum(it["role"] == "closed" for it in group.status().get("shards", []))
verdict(
    bool(faults),
    "; ".join(faults[:5])
    or f"{dict(Counter(it[2] for it in record['last']))} in {len(record['fetched'])} fetches, "
    f"{len(record['totals'])} totals and {shards} splits",
)
