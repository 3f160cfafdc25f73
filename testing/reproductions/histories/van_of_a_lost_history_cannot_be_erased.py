"""A van that the root key enrolled while the group was away reports without being registered. Its 20 reports are archived,
and the group goes back to a cold copy from before them. `erase --now` must take them out of the store.
With `elsewhere` the van was enrolled from another copy of the folder, and is erased by its session id."""

import shutil
import sys

from erasure_rig import erase_now, files_with, query, secrets, send, told
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.enroll("old")
send(group, "old", secrets(3))
group.await_archived()
group.take_cold_copy()
group.stop()
ours, is_elsewhere = group.dir, "elsewhere" in sys.argv
if is_elsewhere:
    group.dir = shutil.copytree(ours, f"{group.root}/elsewhere")
session = group.enroll("van")
group.start(*range(1, 6))
group.await_health()
sent = send(group, "van", secrets(20))
group.dir, name = ours, session if is_elsewhere else "van"
group.await_archived()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
group.await_health()
print("query:", told(query(group, "van")), "; the store:", files_with(sent, group.lake))
unasked = group.run("erase", name, "--now").returncode
before = files_with(sent, group.lake)
done = erase_now(group, name, timeout=300)
print("erase:", done.returncode, done.stdout, done.stderr)
stored = files_with(sent, group.lake)
verdict(
    bool(unasked != 1 or not before or done.returncode or stored),
    f"with no --yes, `erase --now` exits {unasked} and leaves {before}; with it, {done.returncode} and {stored}",
)
