"""A rehearsal in place erases a van, and is later promoted. The real group has meanwhile archived 20 more reports of
that van, erased it without --now, and revoked another. The next purge must take those 20 out of the store."""

import os
import shutil

from erasure_rig import files_with, query, secrets, send, told
from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
real_dir, spare_dir = group.dir, f"{group.root}/spare"


def put_away(label):
    servers = list(group.servers)
    group.stop()
    for server in servers:
        os.rename(group.data(server), f"{group.root}/{label}{server}")
    return servers


def bring_back(label, servers):
    for server in servers:
        shutil.rmtree(group.data(server), ignore_errors=True)
        os.rename(f"{group.root}/{label}{server}", group.data(server))
    group.start(*servers)
    wait_for("service", lambda: group.status().get("condition") in ("healthy", "degraded"))


for name in ("stolen", "private"):
    group.enroll(name)
    sent = send(group, name, secrets(2))
group.await_archived()
group.take_cold_copy()
shutil.copytree(real_dir, spare_dir)

real = put_away("real")
group.dir = spare_dir
group.return_to_cold_copy()
group.must("restore", "--in-place", "--rehearse", "--yes")
print(group.must("erase", "private", "--yes"))
spare = put_away("spare")

group.dir = real_dir
bring_back("real", real)
sent += send(group, "private", secrets(20))
group.await_archived()
group.must("revoke", "stolen")
print("the real group:", group.must("erase", "private", "--yes"))
group.await_backups()
group.lose_every_disk()

group.dir = spare_dir
bring_back("spare", spare)
group.must("restore", "--in-place", "--yes")
group.await_health()
# The purge that would come by itself within 14 days. Erasing another van starts it now.
group.enroll("other")
send(group, "other", secrets(1), via=spare[0])
group.must("erase", "other", "--yes", "--now")
print(group.run("status").stdout)
stored, served = files_with(sent, group.lake), query(group, "private")
saves = group.report("stolen", ["c"], patience=6)
verdict(
    bool(stored or served or saves),
    f"the erased van gives {told(served)}, and the store has {stored}; the revoked van saves: {saves}",
)
