"""Bug 790. A large page goes from its shard's leader to another server in parts. It must lose nothing on the way, so each
server's query, list and feed must have their times of making, and the flags that follow a restore."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from group import noise, verdict
from restore_rig import Fleet

COUNTS = {"van": 120, "alarmed": 1} | {f"cab{it}": 1 for it in range(16)}
group = Fleet([1] * 5).found().with_archive()
for name in COUNTS:
    group.enroll(name)
assert group.report("van", ["archived"], patience=60)
group.await_archived()
group.with_archive(after="1day")
assert group.report("alarmed", ["lost"], patience=60)
group.must_restore(disks=[])


def send_late(name):
    """Only a report that has waited has a time of making. Nothing listens at server 99's address."""
    assert not group.send(name, noise(COUNTS[name]), via=99, patience=5)
    assert group.send(name, [], via=1, patience=120)


since = int(time.time() * 1000) + 2000
with ThreadPoolExecutor(len(COUNTS)) as pool:
    list(pool.map(send_late, COUNTS))


def ask(server, *command):
    done = group.run(*command, "--server", server + group.renumbered)
    assert not done.returncode, done
    return done.stdout, "If every clock was slow" in done.stderr


def query(server):
    out, follows_loss = ask(server, "query", "van", "--since", since, "--format", "json")
    made = sum("made_ms" in it for it in json.loads(out))
    return {"made_ms": made == COUNTS["van"], "follows_loss_ms": follows_loss}


def listing(server):
    lines = ask(server, "vehicles", "--latest", "--json")[0].splitlines()
    return {"made_ms": sum("made_ms" in json.loads(it)["latest"] for it in lines) == len(COUNTS)}


def feed(server):
    out, follows_loss = ask(server, "feed", "--since", since)
    reports = [json.loads(it) for it in out.splitlines()]
    return {
        "made_ms": sum("made_ms" in it for it in reports) == sum(COUNTS.values()),
        "perhaps_incomplete": [it["name"] for it in reports if it.get("perhaps_incomplete")] == ["alarmed"],
        "follows_loss_ms": follows_loss,
    }


lacking, reads = [], [query, listing, feed]
for server in group.servers:
    # A server's first page is the likeliest to go in parts.
    reads.append(reads.pop(0))
    for read in reads:
        lacking += [
            f"{server}: {read.__name__} {it}" for it, is_there in read(server).items() if not is_there
        ]
verdict(lacking, f"the servers' answers lack {lacking}")
