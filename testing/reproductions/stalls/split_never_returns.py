"""One server of five has died and been removed, and the operator runs `wrenfield split 0`.

docs/operating.md says that such a split is dropped after 20 s, and that the command says so. Instead the
command never returns, and each of its repeats spends two of the prefix's 100,000 shard ids and makes a new
directory. With `--control` the server is dead but not removed."""

import sys
import time

from group import verdict
from rig import Rig

group = Rig([1] * 5).found()
group.kill(5)
if "--control" not in sys.argv:
    group.run("remove", 5, "--yes", timeout=15)  # It then waits for a repair, for which there is no server.
began = time.time()
done = group.run("split", 0, timeout=60)
print(f"exit {done.returncode} after {time.time() - began:.0f} s:", done.stdout, done.stderr)

if "--control" not in sys.argv:
    group.add("s5")
    group.await_health()
    print(group.run("split", 0).stdout)
verdict(
    done.returncode == 124,
    "`split` was still running after 60 s" if done.returncode == 124 else "`split` returned",
)
