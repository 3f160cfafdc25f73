"""Three voters of a shard are down. Two are removed while server 1, which holds none of that shard, is down too.
Server 1 then starts, and can reach the operator but not its peers. `remove` of the third must be refused, or at least
ask. With `control`, server 1 can reach its peers. With `no-quorum`, they are also most of the control group, so their
removals raise no version, and the third has `--now`."""

import subprocess as sp
import sys
import time

from group import noise, verdict
from rig import Rig, behind_proxies

group = behind_proxies(Rig([1] * 9)).found()
group.must("enroll", "van", "--home", "s9")
assert group.send("van", noise(20, 100), 9)
status = group.status()
shard = next(it for it in status["shards"] if it["sessions"])
print("shard", shard["voters"], "control", status["control"]["voters"])
first, second, third = sorted(shard["voters"])[-3:]
flags = []
if "no-quorum" in sys.argv:
    control, flags = set(status["control"]["voters"]), ["--now"]
    shard = max(status["shards"], key=lambda it: (1 not in it["voters"], len(control & set(it["voters"]))))
    first, second, third = sorted(set(shard["voters"]) - {1}, key=lambda it: it not in control)[:3]
    assert len(control & {1, first, second, third}) >= 3
via = min(set(range(2, 10)) - {first, second, third})
group.kill(1, first, second, third)
time.sleep(3)
for server in (first, second):
    group.run("remove", server, "--yes", timeout=14)
print("before server 1 starts:", group.run("remove", third, input="", timeout=14).stderr[:130])
if "control" not in sys.argv:
    group.delay = lambda a, b: None if 1 in (a, b) else 0
group.start(1)
time.sleep(4)
log = open(f"{group.root}/said", "w+")
command = sp.Popen(group.command("remove", third, *flags), stdin=sp.DEVNULL, stdout=log, stderr=log)
try:
    command.wait(20)
except sp.TimeoutExpired:
    command.kill()
said = open(log.name).read()
print("with no terminal and no --yes:", said)
group.delay = lambda a, b: 0
time.sleep(3)
group.start(third)
deadline = time.monotonic() + 60
while (count := group.count_reports("van", via)) != 20 and time.monotonic() < deadline:
    time.sleep(1)
group.show("the third is back, with its disk")
verdict(f"removed server {third}" in said or count != 20, f"the query gives {count} of 20")
