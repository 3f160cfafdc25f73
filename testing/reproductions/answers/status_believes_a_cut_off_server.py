"""Server 1, which `status` asks first, can reach the operator but not its peers. Every shard acknowledges, so `status`
must say `degraded`. With `control`, it is server 2 that is cut off."""

import sys
import time

from group import noise, verdict
from rig import Rig, behind_proxies

group = behind_proxies(Rig([2, 2, 2])).found()
cut = 2 if "control" in sys.argv else 1
for n in range(12):
    group.must("enroll", f"van{n}", "--home", f"s{n % 3 + 1}")
group.delay = lambda a, b: None if cut in (a, b) else 0
time.sleep(10)
acked = all(group.send(f"van{n}", noise(3, 20), 3, 5) for n in range(12))
for _ in range(8):  # A shard may be choosing a leader.
    done, other = group.run("status"), group.run("status", "--server", 3)
    if done.returncode == 4:
        break
print(done.stdout)
verdict(
    done.returncode != 4,
    f"all acknowledged: {acked}; status exits {done.returncode}, and at server 3, {other.returncode}",
)
