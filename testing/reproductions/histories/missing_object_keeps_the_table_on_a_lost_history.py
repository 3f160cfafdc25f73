"""A lost history has let an object expire that the cold copy lists. After `restore --in-place` the keeper cannot read
its footer, and so commits nothing for that prefix. The table goes on giving the lost history's reports, lacks the new
ones, and shows no later erasure or revocation. With `control` nothing expires. It needs deltalake."""

import glob
import os
import sys

import pyarrow.parquet as parquet
from deltalake import DeltaTable

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
root = f"{group.lake}/group-{group.id}"


def rows_after_a_round(table=""):
    print(group.run("table", group.lake, "--once").stderr, end="")
    files = DeltaTable(root + table).file_uris()
    return [row for it in files for row in parquet.read_table(it.removeprefix("file://")).to_pylist()]


def reports():
    return sorted((it["seq"], it["payload"].decode()) for it in rows_after_a_round() if it["seq"] >= 3)


def send(word):
    assert group.report("van", [f"{word}{n}" for n in range(3, 6)], patience=60)
    group.await_archived()


send("early")
early = glob.glob(f"{root}/shard-0/*.parquet")
group.take_cold_copy()
if "control" not in sys.argv:
    group.must("retain", "5s", "--yes")
    wait_for("expiry", lambda: not any(map(os.path.exists, early)), 200)
    group.must("retain", "forever")
send("lost")
wait_for("the table", lambda: (5, "lost5") in reports())

group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
send("new")
seen = reports()
group.must("revoke", "van")
group.must("erase", "van", "--yes")
group.await_backups()
(vehicle,) = rows_after_a_round("/vehicles")
verdict(
    seen != [(n, f"new{n}") for n in range(3, 6)] or not vehicle["revoked"] or vehicle["erased_below"] < 6,
    f"the table gave {seen}, and then {vehicle}",
)
