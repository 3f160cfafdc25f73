"""A rehearsal in place erases a van that has 2 reports. The real group saves 20 more, takes a cold copy, and is lost.
The rehearsal takes its place, and the group then goes back to that copy. Nobody has erased those 20."""

import os
import shutil

from erasure_rig import query, secrets, send, told, until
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


group.enroll("van")
send(group, "van", secrets(2))
group.await_archived()
group.take_cold_copy()
shutil.copytree(real_dir, spare_dir)

real = put_away("real")
group.dir = spare_dir
group.return_to_cold_copy()
group.must("restore", "--in-place", "--rehearse", "--yes")
print(group.must("erase", "van", "--yes"))
spare = put_away("spare")

group.dir = real_dir
bring_back("real", real)
later = send(group, "van", secrets(20))
group.await_archived()
real = put_away("real")
for server in real:
    shutil.rmtree(f"{group.root}/copy{server}")
    os.rename(f"{group.root}/real{server}", f"{group.root}/copy{server}")

group.dir = spare_dir
bring_back("spare", spare)
group.must("restore", "--in-place", "--yes")
group.await_health()
group.await_backups()

group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
is_right = until(lambda: query(group, "van") == later, 30)
verdict(not is_right, f"2 reports were erased and 20 were not; a query gives {told(query(group, 'van'))}")
