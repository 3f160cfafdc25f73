"""Servers and their store share one link of 8 Mbit/s, which buffers 2 s. While history is uploaded, how long is the
queue that fresh reports must wait in? Bulk on credit keeps it to 150 ms, and twice that fails. This reads the queue's length from the
kernel, and times nothing. It needs root, for a network namespace and `tc`.
A short queue shows nothing unless the uploads kept the link busy for long enough for TCP to have filled it.

As a control, give `control`: there is a store, but no history is old enough for it."""

import json
import os
import subprocess as sp
import sys
import time

from group import Group, cannot_tell, need, noise, verdict

BYTES_PER_S = 1_000_000
# CUBIC adds 0.4 t^3 packets to its window in t seconds, so it takes 8 s to queue 0.3 s.
BUSY_S = 12
# The queue is on another device, as a router's is. TCP would keep one on its own device short.
NARROW = f"""ip link add router up type ifb &&
tc qdisc add dev router root tbf rate {8 * BYTES_PER_S} burst 16k limit {2 * BYTES_PER_S} &&
tc qdisc add dev lo ingress &&
tc filter add dev lo ingress u32 match u32 0 0 action mirred egress redirect dev router"""
SET_UP = "ip link set lo up mtu 1500 && ip route change local 127.0.0.0/8 dev lo table local congctl cubic"

if not os.environ.get("IN_NAMESPACE"):
    if sp.run(["unshare", "--net", "sh", "-c", f"{SET_UP} && {NARROW}"], capture_output=True).returncode:
        cannot_tell("it needs root, network namespaces, IFB devices and iproute2")
    os.execvpe(
        "unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"}
    )
sp.run(SET_UP, shell=True, check=True)

import s3

group = Group([2, 2, 1], flush_bytes=4 << 20).found()
for site in 1, 2, 3:
    group.must("enroll", f"van-{site}", "--home", f"s{site}")
    need(group.send(f"van-{site}", noise(6000), 1), "the reports were not saved")
group.await_health()

sp.run(NARROW, shell=True, check=True)
group.must("archive", "set", s3.URL, "--after", "1d" if "control" in sys.argv else "1s")
longest, sent, until = 0, 0, time.monotonic() + (20 if "control" in sys.argv else 120)
samples = []
while longest <= 0.3 * BYTES_PER_S and time.monotonic() < until:
    (queue,) = json.loads(sp.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "router"]))
    longest, sent = max(longest, queue["backlog"]), queue["bytes"]
    samples.append((time.monotonic(), sent))
    time.sleep(0.1)


def was_busy():
    for began, before in samples:
        span = [bytes for at, bytes in samples if began <= at <= began + BUSY_S]
        if len(span) >= 2 * BUSY_S and span[-1] - before >= 0.9 * BUSY_S * BYTES_PER_S:
            return True
    return False


if longest <= 0.3 * BYTES_PER_S and "control" not in sys.argv:
    need(was_busy(), f"uploads did not keep the link busy for {BUSY_S} s; it carried {sent >> 10} KiB")
verdict(
    longest > 0.3 * BYTES_PER_S, f"the queue reached {longest / BYTES_PER_S:.2f} s, after {sent >> 10} KiB"
)
