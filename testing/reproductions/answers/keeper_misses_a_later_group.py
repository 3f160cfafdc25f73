"""The keeper lists its store's groups only as it starts. So a group that `restore` founds in the same store never gets a
table, and the keeper says nothing."""

import atexit
import os
import subprocess as sp
import time

from group import verdict
from restore_rig import Fleet, Restored, wait_for

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
assert old.report("van", range(3), patience=60)
old.await_archived()
keeper = sp.Popen(old.command("table", old.lake, "--every", "500ms"))
atexit.register(keeper.kill)


def has_table(group):
    return os.path.exists(f"{old.lake}/group-{group.id}/vehicles/_delta_log")


wait_for("the table", lambda: has_table(old))
old.lose_every_disk()
new = Restored(old).found()
new.await_backups()
deadline = time.monotonic() + 60
while not has_table(new) and time.monotonic() < deadline:
    time.sleep(0.3)
verdict(not has_table(new), f"the new group has a table: {has_table(new)}")
