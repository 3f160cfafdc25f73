"""A server is being drained to one that is down, and three other voters are then lost for good. After `unsafe-recover`
the drained server leads, finishes half of the old move, and can never hand over, so the shard is never repaired.
With `control`, nothing is drained. With `restart`, the drained server is restarted once the shard is stuck."""

import sys
import time

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([2] * 3).found()
away, drained, lost = [1, 2], 3, [4, 5, 6]
group.power_off(*away)
if "control" not in sys.argv:
    group.run("drain", drained, timeout=8)
group.must("rekey")  # So that the drained server has more of each log than those that are away.
group.power_off(*lost)
group.start(*away)

command = ["unsafe-recover", *lost, "--server", drained]
wait_for("all to agree", lambda: "--yes" in group.run(*command).stderr)
group.run(*command, "--yes", timeout=15)  # It waits for the servers that are added next.
for site in ("s1", "s2", "s3"):
    group.add(site)


def short_logs():
    logs = call(group, drained, "admin", "GET", "/v1/status")[1]["logs"]
    return [(log, seen["replica"]) for log, seen in logs if seen and seen["replica"]["short"]]


def await_repair(seconds):
    deadline = time.monotonic() + seconds
    while (short := short_logs()) and time.monotonic() < deadline:
        time.sleep(1)
    for log, replica in short:
        print(log, {key: replica[key] for key in ("leader", "term", "voters", "outgoing")})
    group.show("afterwards")
    return short


short = await_repair(60)
if short and "restart" in sys.argv:
    group.kill(drained)
    time.sleep(3)
    group.start(drained)
    time.sleep(5)
    short = await_repair(30)
verdict(short, f"{len(short)} logs are still short of voters, with six servers running")
