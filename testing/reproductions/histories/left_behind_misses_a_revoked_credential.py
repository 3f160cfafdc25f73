"""A reader's credential is revoked while the store is out of reach, and the group is restored from the store.
`inspect --left-behind` passes every old disk, and the new group serves that reader.
With --control the store is in reach for the revocation."""

import os
import shutil

from group import need, verdict
from restore_rig import Restored
from sources_rig import CONTROL, Group, say

old = Group([1] * 5).found().with_archive()
old.enroll("van")
need(old.report("van", ["private"], patience=60), "ack")
old.must("credential", "issue", "reader", "leaver", "--out", reader := f"{old.root}/leaver")
old.await_archived()
offline = old.copy_folder("offline")  # The root's folder is kept offline.
if not CONTROL:
    os.rename(old.lake, f"{old.root}/elsewhere")
    old.lake = f"{old.root}/elsewhere"
say(old, "credential", "revoke", "leaver", timeout=45)
need(say(old, "query", "van", "--credentials", reader).returncode == 1, "the old group refuses the reader")
old.stop()
old.dir = offline
new = Restored(old).found()
checks = [say(new, "inspect", "--left-behind", old.data(it)).returncode for it in range(1, 6)]
shutil.copy(f"{new.dir}/admin/group.id", reader)
served = say(new, "query", "van", "--credentials", reader).returncode == 0
verdict(served and not any(checks), f"checks exit {checks}; revoked reader served: {served}")
