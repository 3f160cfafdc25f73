"""Five servers share one core, and all five shards flush together. Each flush has a third of a loop's claim on the
core, but nothing limits how many run at once. This adds up the scheduler's weights of one server's flushes that are
ready to run at one moment, and compares that with its loop's. It times nothing, and puts no load on the loops.
It samples, so it cannot tell unless it has seen four flushes ready at once, which is what it takes.

As a control, give `control`: only one shard has reports."""

import os
import subprocess as sp
import sys
from contextlib import suppress
from pathlib import Path
from time import sleep

from group import Group, cannot_tell, need, noise, verdict

SITES = range(1, 2 if "control" in sys.argv else 6)


def ready_flushes(pid):
    """The weight of each, in loops. Each step of niceness divides a thread's weight by 1.25."""
    weights, usual = [], os.getpriority(os.PRIO_PROCESS, pid)
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError, ValueError):  # The thread has ended.
            name, rest = (path / "stat").read_text().rsplit(") ", 1)
            nicer_by = int(rest.split()[16]) - usual  # Only shards' jobs are nicer than the loop.
            if name.endswith("(job") and rest[0] == "R" and nicer_by > 0:
                weights.append(1.25**-nicer_by)
    return weights


if os.getpriority(os.PRIO_PROCESS, 0) == 19:
    cannot_tell("no thread can be nicer than this process")

group = Group([1] * 5).found()
pids, core = [it.pid for it in group.servers.values()], max(os.sched_getaffinity(0))
for site in SITES:
    group.must("enroll", f"van-{site}", "--home", f"s{site}")


def confine_to(cores):
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


most, most_at_once = 0, 0
for _ in range(2 if "control" in sys.argv else 8):
    confine_to(os.sched_getaffinity(0))
    for site in SITES:
        need(group.send(f"van-{site}", noise(4000), site), "the reports were not saved")
    confine_to({core})
    flush = sp.Popen(group.command("compact"), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    while flush.poll() is None and most <= 1:
        for weights in map(ready_flushes, pids):
            most, most_at_once = max(most, sum(weights)), max(most_at_once, len(weights))
        sleep(0.005)
    flush.kill()
    print(f"so far, {most_at_once} flushes have been seen ready at once")
    if most > 1:
        break
need(most > 1 or most_at_once >= min(len(SITES), 4), f"only {most_at_once} flushes were seen ready at once")
verdict(most > 1, f"one server's flushes weighed {most:.2f} times as much as its loop")
