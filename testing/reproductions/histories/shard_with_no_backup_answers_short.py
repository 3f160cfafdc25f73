"""A shard has no backup, and its group is restored from the archive. A query by date for its lost report must be
refused, and one for a later span must give the van's new report."""

import shutil
import time

from group import verdict
from restore_rig import Fleet, Restored, wait_for


def now():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


old = Fleet([1] * 5).found().with_archive(after="1day")
session = old.enroll("van")
wait_for("the first backups", lambda: sum(map(bool, old.backups().values())) == 5)
since = now()
time.sleep(2)
assert old.report("van", ["lost"], patience=90)
old.lose_every_disk()
shutil.rmtree(f"{old.lake}/group-{old.id}/backups/0")

new = Restored(old).found()
assert new.report("van", ["first"], home=old, patience=90)
time.sleep(3)
later = now()
time.sleep(2)
assert new.report("van", ["second"], home=old, patience=90)
over, after = (new.query(session, "--since", it) for it in (since, later))
verdict(
    "lost" not in str(over[1]) or after != (["second"], 0),
    f"a query over the lost report gives {over}, and a later one {after}",
)
