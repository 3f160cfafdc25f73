"""Two cold copies of one history. The earlier has some reports on its disks, and the later lists their objects. The
group goes back to the earlier, and purges one van while the store gives wrong bytes for those objects. It then goes
back to the later, which must still give every other report."""

import glob
import os
import subprocess as sp

from erasure_rig import query, secrets, send, told, until
from group import verdict
from history_rig import enroll
from previous_release import restore_without_backups, restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive("1day")
part = enroll(group, "van")
other = next(name for name in (f"other{n}" for n in range(99)) if enroll(group, name) == part)
send(group, "van", secrets(5))
kept = send(group, other, secrets(20))
group.must("compact")


def rename_copies(old, new):
    for server in group.copied:
        sp.run(["mv", f"{group.root}/{old}{server}", f"{group.root}/{new}{server}"], check=True)


def go_back_to(name):
    rename_copies(name, "copy")
    group.return_to_cold_copy()
    rename_copies("copy", name)
    group.must("restore", "--in-place", "--yes")


group.take_cold_copy()
rename_copies("copy", "earlier")
group.with_archive().await_archived()
group.take_cold_copy()
rename_copies("copy", "later")
go_back_to("earlier")
objects = glob.glob(f"{group.lake}/group-*/shard-0/*.parquet")


def garble_or_mend():
    for path in filter(os.path.exists, objects):
        with open(path, "r+b") as file:
            garbled = bytes(it ^ 1 for it in file.read())
            file.seek(0)
            file.write(garbled)


garble_or_mend()
erase = lambda seconds: group.run("erase", "van", "--now", "--yes", timeout=seconds).returncode == 0
until(lambda: erase(5) or "which no shard lists" in str(group.status()), 120, "the purge to come to them")
garble_or_mend()
until(lambda: erase(30), 120, "the purge to end, now that they can be read")
restore_without_backups(group, glob.glob(f"{group.root}/later*"))
is_whole = until(lambda: query(group, other) == kept, 60)
verdict(not is_whole, f"of {len(kept)} reports that nobody erased, a query gives {told(query(group, other))}")
