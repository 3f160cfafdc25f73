"""Servers 4 and 5 restart three times (--control: twice), and their disks fill meanwhile. Their first run dies with its
mark still on the wire, and server 3's machine freezes then. It is started elsewhere from a snapshot of its disk, and reports
are acknowledged. Then the network splits, and the frozen machine wakes beside 4 and 5."""

import os
import shutil
import signal
import sys
import time

import https
from group import need, noise, verdict
from rig import Rig, behind_proxies

g = behind_proxies(Rig([1] * 5), cuts_lose_what_is_sent=True)
g.cap(200, 4, 5)
g.found()
vans = {"north": 1}
for name, home in vans.items():
    g.must("enroll", name, "--home", f"s{home}")
free = {
    n: https.call(g, n, "admin", "GET", "/v1/counters")[1]["storage"]["disk"]["free_bytes"] for n in (4, 5)
}
for name in vans:
    need(g.send(name, ["before"], 1), "an ack")
time.sleep(3)


def rafts(it):
    if isinstance(it, dict) and "term" in it and "recovered" in it:
        yield it
    elif isinstance(it, (dict, list)):
        for part in it.values() if isinstance(it, dict) else it:
            yield from rafts(part)


OLD, NEW, FULL = 3, 13, {4, 5}
old = g.servers[OLD]
slow = lambda a, b: 0.3 if a == 1 and b >= 3 else 0
g.delay = lambda a, b: None if 1 in (a, b) and {a, b} & FULL else 0
g.kill(4, 5)
g.start(4, 5)
time.sleep(0.3)
for step in range(1, 11):  # A sudden delay would look like a dead leader.
    g.delay = lambda a, b, step=step: None if 1 in (a, b) and {a, b} & FULL else slow(a, b) * step / 10
    time.sleep(0.1)
cut = set()
g.delay = lambda a, b: None if 1 in (a, b) and {a, b} & cut else slow(a, b)
ends = time.monotonic() + 20
while True:
    need(time.monotonic() < ends, "the leader heard the new runs")
    shard = list(rafts(https.call(g, 2, "admin", "GET", "/v1/status")[1]))[1]
    acks = {
        it["server"]: it["acked"] for it in shard["followers"] if it["server"] in FULL and not it["recovered"]
    }
    cut |= {it for n in acks if acks[n] for it in (n, OLD)}
    if cut >= FULL:
        break
time.sleep(0.2)
g.delay = lambda a, b: None if {a, b} & {OLD, 4, 5} else 0
old.send_signal(signal.SIGSTOP)
for n in FULL:
    with open(f"{g.data(n)}/filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, free[n] - 15 * 2**20)
for _ in range(1 if "--control" in sys.argv else 2):
    g.kill(4, 5)
    g.start(4, 5)
    time.sleep(2)
g.delay = lambda a, b: None if OLD in (a, b) else 0
time.sleep(4)
need(
    not list(rafts(https.call(g, 1, "admin", "GET", "/v1/status")[1]))[1]["leader"]
    or "--control" in sys.argv,
    "a mark arrived, or was not made; run it again",
)

shutil.copytree(os.path.dirname(g.config(OLD)), os.path.dirname(g.config(NEW)))
g.edit(g.config(NEW), rf"{g.net}\.3\b", f"{g.net}.13")
g.tune(NEW)
# A snapshot of a device keeps each file's identity. A link does that for the one file where it matters.
shutil.copytree(
    g.data(OLD),
    g.data(NEW),
    copy_function=lambda a, b: (os.link if a.endswith("/origin") else shutil.copy2)(a, b),
)
g.start(NEW)
g.delay = lambda a, b: None if OLD in (a, b) else 0
time.sleep(10)
acked = {name: 1 + 20 * g.send(name, noise(20, 100), 1, patience=10) for name in vans}
print("acknowledged:", acked, "and read:", {name: g.count_reports(name, 1) for name in vans})

sides = [{1, 2, NEW}, {OLD, 4, 5}]
g.delay = lambda a, b: 0 if any({a, b} <= side for side in sides) else None
old.send_signal(signal.SIGCONT)
time.sleep(12)
during = {name: g.count_reports(name, 4) for name in vans}
print("through server 4, during the split:", during)
g.kill(OLD)
g.delay = lambda a, b: None if OLD in (a, b) else 0
for n in FULL:
    os.remove(f"{g.data(n)}/filler")
time.sleep(15)
after = {name: [g.count_reports(name, via) for via in (1, 4)] for name in vans}
is_short = any(n is not None and n < acked[it] for it in vans for n in (during[it], *after[it]))
verdict(is_short, f"acknowledged {acked}; queries gave {during} in the split, and {after} after it")
