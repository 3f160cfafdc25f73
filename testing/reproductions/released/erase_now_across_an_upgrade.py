"""Release 0.1.0 kept no list of the stores and disks that were left. So after the migration `erase --now` purges, and fails
with advice that leads to success. With `bare` the group has never had a store, and the advice must name none."""

import glob
import shutil
import sys

from erasure_rig import await_archiving, files_with, lake_of, query, secrets, send
from group import copy_live_store, verdict
from previous_release import previous
from restore_rig import Fleet

erase = lambda: group.run("erase", "private", "--now", "--yes", timeout=240)

group = Fleet([1] * 5, binary=previous()).found()
for name in "private", "van":
    group.enroll(name)
kept, erased = send(group, "van", secrets(5)), send(group, "private", secrets(5))

if "bare" in sys.argv:
    group.migrate(declares_wiped=False)
    said, left = erase().stderr, files_with(erased, group.root)
    is_right = "--earlier-disks" in said and "--earlier-stores" not in said
    verdict(left or not is_right, f"the bytes are in {left}, and `erase --now` says: {said}")

lake = lake_of(group)
await_archiving(group, kept + erased)
group.must("archive", "pause")
group.must("archive", "set", copy_live_store(lake, f"{group.root}/pond"))
group.migrate(declares_wiped=False)

done = erase()
if done.returncode != 1 or "declare-wiped --earlier-stores" not in done.stderr:
    verdict(True, f"`erase --now` exits {done.returncode} with {files_with(erased, lake)}: {done.stderr}")
assert len(files_with(erased, group.root)) == len(files_with(erased, lake)) > 0

for folder in glob.glob(f"{lake}/group-*/shard-*"):
    shutil.rmtree(folder)
group.must("declare-wiped", "--earlier-stores", "--earlier-disks")
group.must("erase", "private", "--now", "--yes")
left, is_whole = files_with(erased, group.root), query(group, "van") == kept
verdict(
    bool(left) or not is_whole, f"after its advice the bytes are in {left}; the rest is whole: {is_whole}"
)
