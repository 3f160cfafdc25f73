"""Server 5's machine freezes, so it is started again elsewhere with an empty disk, and every log is
healthy once more. Later the network splits, and the frozen machine wakes on the other side from its
replacement. Every log there has long since recorded that replacement, yet the old process still counts as
a recovered voter. Both sides acknowledge reports, and one side's are lost. With the argument `control`,
the old process is killed before the split."""

import json
import os
import shutil
import signal
import subprocess as sp
import sys
import time

from group import noise, verdict
from rig import Rig, behind_proxies

group = behind_proxies(Rig([1] * 5)).found()
for name in ("north", "south"):
    group.must("enroll", name, "--home", "s1")
    assert group.send(name, ["before"], via=1)

OLD, NEW = 5, 15
old = group.servers[OLD]
old.send_signal(signal.SIGSTOP)
group.delay = lambda a, b: None if OLD in (a, b) else 0
shutil.copytree(os.path.dirname(group.config(OLD)), os.path.dirname(group.config(NEW)))
group.edit(group.config(NEW), rf"{group.net}\.5\b", f"{group.net}.15")
group.tune(NEW)
group.start(NEW)
for _ in range(20):  # `status` cannot call it at this address, so this goes by what the logs' leaders say.
    time.sleep(3)
    logs = json.loads(group.run("status", "--json", "--server", 1).stdout)["shards"]
    if all(it["condition"] == "healthy" and not it["lagging"] + it["blank"] for it in logs):
        break
else:
    sys.exit("set-up failed: the replacement has not caught up")

sides = [{1, 2, OLD}, {3, 4, NEW}]
if sys.argv[1:] == ["control"]:
    group.kill(OLD)
group.delay = lambda a, b: 0 if any({a, b} <= side for side in sides) else None
old.send_signal(signal.SIGCONT)
time.sleep(8)
acked = {
    name: 1 + 20 * group.send(name, noise(20, 100), via=via, patience=15)
    for name, via in (("north", 1), ("south", 3))
}
print("acknowledged:", acked, flush=True)

if OLD in group.servers:
    group.kill(OLD)
group.delay = lambda a, b: None if OLD in (a, b) else 0
time.sleep(15)
print("servers that have died:", [n for n, it in group.servers.items() if it.poll() is not None])
sp.run(f"grep -h -A1 panicked {group.root}/server*.log | head -4", shell=True)
found = {name: [group.await_count(name, via) for via in (1, 3)] for name in acked}
group.show("after the heal")
is_short = any(count < acked[name] for name in acked for count in found[name])
verdict(
    is_short or min(acked.values()) > 1,
    f"acknowledged {acked}, and queries through servers 1 and 3 gave {found}",
)
