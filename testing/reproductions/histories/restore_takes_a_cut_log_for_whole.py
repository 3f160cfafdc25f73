"""The copying of the disks was interrupted, so their logs are cut short. `restore` must name those logs and ask, and must then give every
report from the sound originals. The same goes for copies that have no log at all."""

import glob
import os
import shutil

from erasure_rig import query, secrets, send
from group import is_refused, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.enroll("van")
sent = [it for _ in range(4) for it in send(group, "van", secrets(5))]
group.take_cold_copy()
group.stop()
copies = [f"{group.root}/copy{it}" for it in group.copied]
os.mkdir(lake := f"{group.root}/lake")


def cut(log):
    file = max(glob.glob(f"{log}/*.raftlog"))
    os.truncate(file, len(open(file, "rb").read().rstrip(b"\0")) * 3 // 4)


unnoticed = []
for spoil, refusal in (cut, "--yes"), (shutil.rmtree, "neither the disks nor the stores have any shard"):
    for copy in copies:
        spoil(f"{copy}/log")
    options = "--old-dir", group.dir, "--to", lake, "--revoked", "/dev/null", "--disk", *copies
    done = group.run_from(f"{group.root}/new", "restore", *options, input="")
    if f"damaged or missing: {copies[0]}/log" not in done.stderr or not is_refused(done, refusal):
        unnoticed.append(spoil.__name__)
assert "damaged" not in group.must_restore("--revoked", "/dev/null").stderr
assert query(group, "van") == sent
verdict(unnoticed, f"what went unnoticed: {unnoticed}")
