"""A rehearsal in place enrols a van, which sends 5 reports and is erased there. The real group enrols a van of the same
name, saves 20 reports, takes a cold copy, and is lost. The rehearsal takes its place, and the group then goes back to
that copy. Nobody has erased those 20.

twice: the rehearsal is restored again, still as a rehearsal, between the reports and their erasure.
split: the van's shard splits between them."""

import os
import shutil
import sys
import time

from erasure_rig import query, secrets, send, told, until
from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
real_dir, spare_dir = group.dir, f"{group.root}/spare"
revoked = ["--revoked", os.devnull] if "split" in sys.argv else []


def put_away(label):
    group.stop()
    for server in group.copied:
        shutil.rmtree(f"{group.root}/{label}{server}", ignore_errors=True)
        os.rename(group.data(server), f"{group.root}/{label}{server}")


def bring_back(label, folder):
    group.dir = folder
    for server in group.copied:
        os.rename(f"{group.root}/{label}{server}", group.data(server))
    group.start(*group.copied)
    wait_for("service", lambda: group.status().get("condition") in ("healthy", "degraded"))


group.await_backups()
group.take_cold_copy()
shutil.copytree(real_dir, spare_dir)
put_away("real")

group.dir = spare_dir
group.return_to_cold_copy()
group.must("restore", "--in-place", "--rehearse", "--yes")
group.enroll("van")
send(group, "van", secrets(5))
if "twice" in sys.argv:
    group.must("restore", "--in-place", "--rehearse", "--yes")
if "split" in sys.argv:
    time.sleep(3)  # A session's last report is dated to the second.
    group.must("split", 0)
print(group.must("erase", "van", "--yes"))
assert query(group, "van") == []
put_away("spare")

bring_back("real", real_dir)
group.enroll("van")
real = send(group, "van", secrets(20))
group.await_archived()
put_away("copy")

bring_back("spare", spare_dir)
group.must("restore", "--in-place", "--yes", *revoked)
group.await_health()
group.await_backups()

group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes", *revoked)
is_right = until(lambda: query(group, "van") == real, 30)
verdict(
    not is_right, f"none of the real van's 20 reports was erased; a query gives {told(query(group, 'van'))}"
)
