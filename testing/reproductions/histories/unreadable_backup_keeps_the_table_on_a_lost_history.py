"""After `restore --in-place`, the keeper cannot read one backup. The table must still leave the lost history.

lost: the shard had split in the lost history, and a child's last backup, which nothing will replace, is garbled.
lost moved: that backup is moved away instead, as the guide advises for a damaged one.
own: the shard's present backup is garbled. Its reports may be left out until it can be read, but then no longer."""

import glob
import os
import sys

import pyarrow.parquet as parquet
from deltalake import DeltaTable

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
root = f"{group.lake}/group-{group.id}"


def send(word):
    assert group.report("van", [word], patience=60)
    group.await_archived()


def table():
    failed = group.run_from(group.dir, "table", group.lake, "--once").returncode
    files = [it.removeprefix("file://") for it in DeltaTable(root).file_uris()]
    rows = [row for it in files for row in parquet.read_table(it).to_pylist()]
    return sorted(row["payload"].decode() for row in rows), bool(failed)


def turn_over(shard):
    """Garbles the shard's backups, or mends them."""
    for path in glob.glob(f"{root}/backups/{shard}/*"):
        with open(path, "r+b") as file:
            turned = file.read()[::-1]
            file.seek(0), file.write(turned)


send("early")
group.take_cold_copy()
shard, before = 0, set(group.backups())
if "lost" in sys.argv:
    group.must("split", 0)
send("lost")
if "lost" in sys.argv:
    shard = min(set(group.backups()) - before)
assert "lost" in table()[0]
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
send("new")
group.stop()

turn_over(shard)
if "moved" in sys.argv:
    os.rename(f"{root}/backups/{shard}", f"{group.root}/moved")
seen, present = [table()], (["early", "new"], False)
if "lost" in sys.argv:
    verdict(seen != [present], f"the table, and whether the round failed: {seen}")
for _ in range(2):
    turn_over(shard)
    seen.append(table())
verdict(seen != [([], True), present, (present[0], True)], f"garbled, mended and garbled again: {seen}")
