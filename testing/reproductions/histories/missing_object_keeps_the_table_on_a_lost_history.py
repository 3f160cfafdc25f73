"""A lost history has let an object expire that the cold copy lists. After `restore --in-place` the keeper cannot read
its footer, and so commits nothing for that prefix. The table goes on giving the lost history's reports, lacks the new
ones, and shows no later erasure or revocation. Nor may it leave that object out: a read must fail until it has been given up.
With `control` nothing expires. It needs deltalake."""

import glob
import os
import sys

import pyarrow.parquet as parquet
from deltalake import DeltaTable

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
root = f"{group.lake}/group-{group.id}"


def files(table=""):
    return {it.removeprefix("file://") for it in DeltaTable(root + table).file_uris()}


def missing():
    return {it for it in files() if not os.path.exists(it)}


def rows_after_a_round(table=""):
    print(group.run("table", group.lake, "--once").stderr, end="")
    return [row for it in files(table) - missing() for row in parquet.read_table(it).to_pylist()]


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
seen, is_short = reports(), not files() & set(early)
group.must("revoke", "van")
group.must("erase", "van", "--yes")
group.await_backups()
(vehicle,) = rows_after_a_round("/vehicles")
if missing():
    group.give_up_objects()
is_mended = reports() == seen and not missing()
verdict(
    seen != [(n, f"new{n}") for n in range(3, 6)]
    or not vehicle["revoked"]
    or vehicle["erased_below"] < 6
    or is_short
    or not is_mended,
    f"the table gave {seen}, and then {vehicle}; it left the object out: {is_short}; it can now be read: {is_mended}",
)
