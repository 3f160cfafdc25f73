"""A name is blocked, and then enrolled.

empty: by an enroller, while the server that commands ask first is empty and cut off from its peers. That must fail.
csv: as one row of three. Nobody may be enrolled, with the root key or an enroller's, and the rest then can be."""

import os
import shutil
import sys
from pathlib import Path

from group import is_refused, verdict
from restore_rig import Fleet, wait_for
from rig import behind_proxies

group = behind_proxies(Fleet([1] * 5)).found()
factory = f"{group.root}/factory"
group.must("credential", "issue", "enroller", "factory", "--out", factory)
group.must("revoke", "ghost", "--unregistered")
if "csv" in sys.argv:
    csv, out = Path(group.root, "fleet.csv"), f"{group.root}/out"
    csv.write_text("name\na\nghost\nb\n")
    for credentials in ([], ["--credentials", factory]):
        done = group.run("enroll", "--csv", csv, "--out", out, *credentials)
        if "has blocked ghost" not in done.stderr or os.path.exists(out):
            verdict(True, f"it said {done.stdout} {done.stderr}")
    csv.write_text("name\na\nb\n")
    done = group.run("enroll", "--csv", csv, "--out", out)
    verdict(done.returncode != 0, f"without that row, it exits {done.returncode}")
group.kill(1)
shutil.rmtree(group.data(1))
group.delay = lambda a, b: None if 1 in (a, b) else 0
group.start(1)
wait_for("server 1", lambda: group.run("status", "--server", 1).stdout)
done = group.run("enroll", "ghost", "--credentials", factory)
verdict(not is_refused(done, "has blocked ghost"), f"`enroll` exits {done.returncode}: {done.stderr}")
