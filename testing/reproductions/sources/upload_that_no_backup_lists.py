"""The disks are lost after an upload, and before the backup that lists it. A restore must keep that upload's reports.

uncounted: the last backup is even from before those reports.
unvouched: the upload has no voucher, so anyone may have written it, and it must be left out."""

import shutil
import sys

from group import copy_live_store, need, noise, verdict
from restore_rig import wait_for
from sources_rig import Group

group = Group([1] * 5).found()
group.enroll("van")
sent = noise(20, 100)


def report():
    need(group.report("van", sent, patience=120), "no ack")


"uncounted" in sys.argv or report()
folder = f"{group.with_archive('1day').lake}/group-{group.id}"
wait_for("backups", lambda: sum(map(bool, group.backups().values())) == 5)
copy_live_store(f"{folder}/backups", earlier := f"{group.root}/backups")
"uncounted" in sys.argv and report()
group.with_archive("1s").await_archived()
group.stop()
shutil.rmtree(f"{folder}/backups")
shutil.move(earlier, f"{folder}/backups")
if is_unvouched := "unvouched" in sys.argv:
    shutil.rmtree(f"{folder}/vouchers")

group.must_restore(disks=[])
need(group.report("van", ["later"], patience=120), "the new group does not serve")
left, error = group.query("van", "--skip-lost")
verdict(
    error or left != [*([] if is_unvouched else sent), "later"], f"a query gives {len(left)} reports: {error}"
)
