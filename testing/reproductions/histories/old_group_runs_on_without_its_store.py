"""Bug 1061. A group that never stops, and cannot reach its store, is restored elsewhere, and goes on acknowledging reports.
The restore must warn of that. `inspect --left-behind` must then write out just those reports, each once and as `export` does,
but for the ones that either group has erased. While it cannot read the new group's erasures, it must write nothing."""

import json
import os
import subprocess as sp

from pyarrow import parquet

from group import need, verdict
from left_behind import reports_named_by, rows_named_by
from restore_rig import Restored, wait_for
from sources_rig import Group, mount, say, unmount

VANS = "van", "erased-in-the-old", "erased-in-the-new", "erased-before"
old = Group([1] * 5).found().with_archive()
for van in VANS:
    old.enroll(van)
    need(old.report(van, ["first"], patience=60), "an ack")
old.must("erase", "erased-before", "--yes")
old.await_archived()
os.rename(old.lake, elsewhere := f"{old.root}/elsewhere")
old.lake = elsewhere
new = Restored(old).found()
for van in VANS:
    need(old.report(van, ["flushed"], patience=90), "an ack after the restore")
old.must("compact")
for van in VANS:
    need(old.report(van, ["logged"], patience=90), "an ack after the flush")
since = json.loads(old.must("query", "van", "--from", 1, "--format", "json"))[0]["received_ms"]
old.must("export", export := f"{old.root}/export.parquet", "--since", since)
# The erasure is in force at once, and the command then waits for the store.
old.commands.append(sp.Popen(old.command("erase", "erased-in-the-old", "--yes")))
wait_for("the old group's erasure", lambda: old.query("erased-in-the-old") == ([], 0))
old.stop()
new.must("erase", "erased-in-the-new", "--yes")
new.await_backups()
new.stop()

check = lambda: say(new, "inspect", "--left-behind", *map(old.data, range(1, 6)))
unmount(new.lake)
blind = check()
mount(new.lake)
done = check()
expected = [(van, line) for van in ("erased-before", "van") for line in ("flushed", "logged")]
of_the_van = lambda rows: sorted((it for it in rows if it["name"] == "van"), key=lambda it: it["seq"])
faults = {
    "the restore does not warn of servers that run on": "old servers run on" not in new.said.stderr,
    "the restore wrote reports that it had taken": rows_named_by(new.said) != [],
    "reports are written with no list of erasures": rows_named_by(blind) or "NO report" not in blind.stderr,
    f"the file has {reports_named_by(done)}": reports_named_by(done) != expected,
    "its rows are not an export's": of_the_van(rows_named_by(done))
    != of_the_van(parquet.read_table(export).to_pylist()),
    "the disks pass": not (blind.returncode and done.returncode),
}
faults = [what for what, is_so in faults.items() if is_so]
verdict(faults, "; ".join(faults) or "the reports that only the old disks have are written out")
