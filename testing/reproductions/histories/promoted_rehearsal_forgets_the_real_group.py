"""Promoting a rehearsal in place ignores every backup of the real group.

The spare machines and the real ones take turns at the same addresses. After the rehearsal the real group revokes a van,
erases another and revokes a reader, and is then lost. The operator does as the rehearsal said: "run this again without
--rehearse".
"""

import os
import shutil

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
ALL, real_dir, spare_dir = range(1, 6), group.dir, f"{group.root}/spare"


def put_away(label):
    group.stop()
    for server in ALL:
        os.rename(group.data(server), f"{group.root}/{label}{server}")


def bring_back(label):
    for server in ALL:
        os.rename(f"{group.root}/{label}{server}", group.data(server))
    group.start(*ALL)
    wait_for("service", lambda: group.status().get("condition") in ("healthy", "degraded"))


for name in ("stolen", "private"):
    group.enroll(name)
    assert group.report(name, ["a", "b"])
group.must("credential", "issue", "reader", "billing")
group.await_archived()
group.take_cold_copy()
shutil.copytree(real_dir, spare_dir)

put_away("real")
group.dir = spare_dir
group.return_to_cold_copy()
print(group.must("restore", "--in-place", "--rehearse", "--yes"))
put_away("spare")

group.dir = real_dir
bring_back("real")
group.must("revoke", "stolen")
group.must("erase", "private", "--yes")
group.must("credential", "revoke", "billing")
group.await_backups()
group.lose_every_disk()

group.dir = spare_dir
bring_back("spare")
done = group.run("restore", "--in-place", "--yes")
print(done.stdout, done.stderr)
if needs_a_list := done.returncode:
    print("-- and with the list that it asks for")
    open(f"{group.root}/revoked", "w").write("stolen\n")
    done = group.run("restore", "--in-place", "--yes", "--revoked", f"{group.root}/revoked")
    print(done.stdout, done.stderr)
group.await_health()
erased, _ = group.query("private")
reader, _ = call(group, 1, f"{real_dir}/credentials/billing.reader", "GET", "/v1/feed")
kept, _ = group.query("stolen")
verdict(
    erased or reader == 200 or needs_a_list or kept != ["a", "b"],
    f"the erased van gives {erased}, and the other {kept}; the revoked reader gets status {reader}",
)
