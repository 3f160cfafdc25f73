"""While a backup is missing the table takes no newer reports and the keeper names it, and `vehicles`
marks erased reports and revoked vehicles. A van's shard splits, and the van is revoked and erased. The table says so.
The store then loses the backup of the van's shard, and `table --once` runs again. It must fail, or still be right.
The control loses no backup."""

import glob
import os
import shutil
import sys
import time

import pyarrow.parquet
from deltalake import DeltaTable

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
session, root = group.enroll("van"), f"{group.lake}/group-{group.id}"
assert group.report("van", range(3), patience=60)
group.must("split", int(session[:4], 16))
assert group.report("van", range(3, 10), patience=60)
group.await_archived()
group.must("revoke", "van")
group.must("erase", "van", "--yes")
shard = group.must("vehicle", "van").split("in shard ")[1].split()[0]
group.with_archive(after="1day")  # Routine backups are then an hour apart.
time.sleep(8)


def rows(table):
    files = DeltaTable(table).file_uris() if glob.glob(f"{table}/_delta_log/*.json") else []
    return [row for it in files for row in pyarrow.parquet.read_table(it.removeprefix("file://")).to_pylist()]


def keep():
    done = group.run("table", group.lake, "--once")
    (van,) = rows(f"{root}/vehicles")
    return {
        "exit": done.returncode,
        "reports": len(rows(root)),
        **{it: van[it] for it in ("erased_below", "revoked")},
    }


right = keep()
if right != {"exit": 0, "reports": 10, "erased_below": 10, "revoked": True}:
    sys.exit(f"set-up failed: the first table is {right}")
if "--control" not in sys.argv:
    for backup in glob.glob(f"{root}/backups/{shard}/*"):
        os.remove(backup)
next_round = keep()
shutil.rmtree(f"{root}/_delta_log")  # As the guide says to mend a table.
made_again = keep()
is_wrong = (next_round["erased_below"], next_round["revoked"]) != (10, True)
verdict(
    is_wrong or made_again["exit"] == 0 and made_again != right,
    f"all 10 reports are erased, and the next round gives {next_round}; a new table gives {made_again}",
)
