"""The table's `gaps` has a row for whatever may be lost. Every disk goes back to a snapshot twice, and each time
a van loses a report and raises an alarm. Nobody clears it. Does `gaps` cover the dates of both lost reports?
The control leaves out the second return."""

import json
import shutil
import sys

import deltalake
import pyarrow.parquet

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
session, lost = int(group.enroll("van"), 16), []
for _ in range(1 if "--control" in sys.argv else 2):
    assert group.report("van", ["kept"], patience=90)
    group.take_cold_copy(snapshot=True)
    assert group.report("van", ["lost"], patience=90)
    lost.append(json.loads(group.must("query", "van", "--format", "json"))[-1]["received_ms"])
    group.return_to_cold_copy()
    group.await_health()
    assert group.report("van", ["alarm"], patience=90)
    for server in group.copied:
        shutil.rmtree(f"{group.root}/copy{server}")
if "lost" in group.must("query", "van"):
    sys.exit("set-up failed: nothing was lost")

group.with_archive().await_archived()
table = group.must("table", group.lake, "--once").strip()
files = deltalake.DeltaTable(f"{table}/gaps").file_uris()
rows = [row for it in files for row in pyarrow.parquet.read_table(it.removeprefix("file://")).to_pylist()]
spans = [
    (it["from_ms"], it["until_ms"]) for it in rows if it["first_session"] <= session <= it["last_session"]
]
missed = [date for date in lost if not any(start <= date < end for start, end in spans)]
verdict(missed, f"the lost reports are dated {lost}, `gaps` has {spans}, and so it leaves out {missed}")
