"""Three of one shard's voters are lost for good. Another shard had two of them, and a third voter of it is started on a
copy of its files. `unsafe-recover` of the three is run as soon as that server answers, while that shard's leader may
still claim to lead. It must refuse before it abandons them."""

import shutil
import sys

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([1] * 10).found()
lost, shard, copied, witness = [1, 2, 3], 3, 5, 6
if "wide" in sys.argv:
    lost = group.holders(0)[:3]
    shard = next(it for it in range(10) if len(set(group.holders(it)) & set(lost)) == 2)
    copied, witness, _ = sorted(set(group.holders(shard)) - set(lost))
group.enroll("van", f"s{shard + 1}")
assert group.report("van", ["a"], patience=90)
group.power_off(*lost, copied)
copy = shutil.copytree(group.data(copied), f"{group.root}/copy")
shutil.rmtree(group.data(copied))
shutil.copytree(copy, group.data(copied))
group.start(copied)


def has_decided():
    done = group.run("unsafe-recover", *lost, "--yes", timeout=90)
    print(done.returncode, done.stderr)
    return done.returncode != 1 or f"disks of server {copied}." in done.stderr


wait_for("the command to decide", has_decided, 180)
abandoned = call(group, witness, "admin", "GET", "/v1/directory")[1]["layout"]["removed"]
verdict(bool(abandoned), f"it abandoned {abandoned}")
