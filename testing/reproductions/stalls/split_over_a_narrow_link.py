"""A shard with 300,000 registered, idle vehicles splits while each server's link to its peers carries 20
Mbit/s. It needs root, for a network namespace and `tc`.

The children's leaders ask again for 16 pages every 300 ms, the repeats choke the parent's link, leaders
are replaced as slow, and each new one begins the import again. The parent has closed by then, so its
vehicles get no ack. Usage: [VEHICLES [MBIT]]. As a control, give 1000 for MBIT."""

import os
import sys

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        {**os.environ, "IN_NAMESPACE": "1", "RAYON_NUM_THREADS": "4"},
    )
import os
import re
import subprocess as sp
import sys
import time

from group import verdict
from rig import Rig

VEHICLES, MBIT = map(int, (sys.argv[1:] + ["300000", "20"][len(sys.argv) - 1 :]))
PATIENCE = 120
sh = lambda line: sp.run(line, shell=True, check=True)
sh("ip link set lo up mtu 1500")

group = Rig([2] * 5)
for server in range(1, 11):
    group.edit(group.config(server), r"(?m)^id = ", f'dial_from = "{group.net}.{server}"\nid = ')
group.found()
shard = int(re.search(r"under shard (\d+)", group.must("enroll", "van", "--home", "s1"))[1])
with open(f"{group.root}/fleet.csv", "w") as file:  # They are shared among the site's two roots.
    file.writelines(["name\n", *(f"truck-{n}\n" for n in range(2 * VEHICLES))])
group.must(
    "enroll",
    "--csv",
    f"{group.root}/fleet.csv",
    "--home",
    "s1",
    "--out",
    f"{group.root}/fleet.jsonl",
    timeout=300,
)
os.remove(f"{group.root}/fleet.jsonl")
group.await_health()

sh("tc qdisc add dev lo root handle 1: htb")
for server in range(1, 11):
    sh(f"tc class add dev lo parent 1: classid 1:{server} htb rate {MBIT}mbit quantum 1514")
    sh(f"tc qdisc add dev lo parent 1:{server} bfifo limit {MBIT * 125 * 50}")  # 50 ms
    for end in "sport", "dport":
        sh(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip src {group.net}.{server} match ip {end} 27101 0xffff flowid 1:{server}"
        )
time.sleep(5)
assert group.send("van", ["before"], 1) and group.status()["condition"] == "healthy", (
    "the links are ample for this group's reports"
)


def sent():
    text = sp.run("tc -s class show dev lo", shell=True, capture_output=True, text=True).stdout
    return sum(map(int, re.findall(r"Sent (\d+) bytes", text)))


before, began, waits = sent(), time.monotonic(), []
split = sp.Popen(group.command("split", shard), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
while split.poll() is None and time.monotonic() < began + PATIENCE:
    asked = time.monotonic()
    group.send("van", ["during"], 1, patience=max(1, int(began + PATIENCE - asked)))
    waits.append(time.monotonic() - asked)
    time.sleep(0.2)
is_done = split.poll() == 0
split.kill()
group.show("afterwards")

# The busiest link carries the parent's pages, and one child's entries to four followers. Nothing is allowed for compression.
needed = VEHICLES * (67 + 59 * 2) * 8 / (MBIT * 1e6)
verdict(
    max(waits) > max(2 * needed, 10),
    f"one report waited {max(waits):.0f} s where the links need at most {needed:.0f} s; {(sent() - before) >> 20} MiB were sent for {VEHICLES * 59 >> 20} MiB of sessions; "
    f"the split {'finished' if is_done else f'had not finished after {PATIENCE} s'}",
)
