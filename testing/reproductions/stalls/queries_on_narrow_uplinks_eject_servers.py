"""Five sites of two servers have uplinks of 1 Mbit/s, which buffer 500 ms. Three readers query one long history at
once, beside a trickle of fresh reports. No server has a fault, so none should be called slow. It needs root, for a
network namespace and `tc`.

Usage: [KBIT [READERS]]. As controls, give 2000 for KBIT, or 0 for READERS."""

import json
import os
import subprocess as sp
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from group import cannot_tell, need, noise, verdict
from rig import Rig

KBIT, READERS = map(int, (sys.argv[1:] + ["1000", "3"][len(sys.argv) - 1 :]))
BYTES_PER_S = KBIT * 125
SERVERS = range(1, 11)
SHAPE = "tc qdisc add dev lo root handle 1: htb"

if not os.environ.get("IN_NAMESPACE"):
    if sp.run(["unshare", "--net", "sh", "-c", SHAPE], capture_output=True).returncode:
        cannot_tell("it needs root, network namespaces and iproute2")
    os.execvpe(
        "unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"}
    )


def sh(line):
    return sp.check_output(line, shell=True)


def site_of(server):
    return (server + 1) // 2


def narrow_the_uplinks():
    sh(SHAPE)
    for site in range(1, 6):
        sh(f"tc class add dev lo parent 1: classid 1:{site} htb rate {KBIT}kbit quantum 1514")
        sh(f"tc qdisc add dev lo parent 1:{site} bfifo limit {BYTES_PER_S // 2}")
    for source in SERVERS:
        for to in SERVERS:
            if site_of(to) != site_of(source):
                path = f"match ip src {group.net}.{source} match ip dst {group.net}.{to}"
                sh(f"tc filter add dev lo parent 1: protocol ip prio 1 u32 {path} flowid 1:{site_of(source)}")


def queues():
    """How many seconds each uplink's queue holds, by site."""
    uplinks = [it for it in json.loads(sh("tc -s -j qdisc show dev lo")) if it["kind"] == "bfifo"]
    return {int(it["parent"][2:]): round(it["backlog"] / BYTES_PER_S, 2) for it in uplinks}


def called_slow():
    return {line for line in group.status().get("advice", []) if " is slow" in line}


def trickle(server):
    while not ended.wait(0.4):
        group.send(f"van-{server}", ["fresh"], server, patience=90)


sh("ip link set lo up mtu 1500")
group = Rig([2] * 5)
for server in SERVERS:
    group.edit(group.config(server), r"(?m)^id = ", f'dial_from = "{group.net}.{server}"\nid = ')
group.found()
for name in "long", "van-1", "van-2", "van-5":
    group.must("enroll", name, "--home", "s1")
need(group.send("long", noise(1500), 1), "the history was not saved")
group.await_health()
narrow_the_uplinks()

ended = threading.Event()
for server in 1, 2, 5:
    threading.Thread(target=trickle, args=[server], daemon=True).start()
time.sleep(5)
need(group.status()["condition"] == "healthy", "the group was not healthy before the queries")

longest, began = dict.fromkeys(range(1, 6), 0), time.monotonic()
with ThreadPoolExecutor() as pool:
    queries = [
        pool.submit(group.run, "query", "long", "--server", via, timeout=120) for via in (3, 6, 9)[:READERS]
    ]
    while time.monotonic() < began + 10 or not all(it.done() for it in queries):
        longest |= {site: max(longest[site], queue) for site, queue in queues().items()}
        time.sleep(0.1)
slow = called_slow()  # Only now, since `status` uses the uplinks too.
ended.set()

print(*sorted(slow), *(it.result().stderr for it in queries), sep="\n")
verdict(
    bool(slow),
    f"{len(slow)} sound servers were called slow, and "
    f"{sum(it.result().returncode != 0 for it in queries)} of {READERS} queries failed; "
    f"the longest queues by site were {longest} s",
)
