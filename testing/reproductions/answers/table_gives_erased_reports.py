"""Four vans' reports are archived, before and after a split. One van is erased by a plain `erase`, and part of another
through the API. After the keeper's next round, a Delta reader must give all the rest, and none of those.
That must last through a checkpoint, a second erasure, a table that is made again, and an object whose header is damaged."""

import glob
import shutil
from pathlib import Path

from deltalake import DeltaTable

from group import need, verdict
from readers_rig import finish, rows
from restore_rig import Fleet, wait_for

g = Fleet([1] * 5).found().with_archive()
root, faults = f"{g.lake}/group-{g.id}", []
sessions = {name: g.enroll(name) for name in ("whole", "part", "later", "kept")}
for reports in range(5), range(5, 10):
    for name in sessions:
        need(g.report(name, reports, patience=60), "the reports were not saved")
    g.await_archived()
    for prefix in {int(it[:4], 16) for it in sessions.values() if 0 in reports}:
        g.must("split", prefix)
first_kept = dict.fromkeys(sessions, 0)


def given():
    return sorted((f"{it['session']:016x}", it["seq"]) for it in rows(root))


def check(when, *flags):
    g.must("table", g.lake, "--once", *flags)
    kept = sorted((sessions[name], seq) for name, first in first_kept.items() for seq in range(first, 10))
    if (found := given()) != kept:
        faults.append(f"{when}, the table differs by {sorted(set(found) ^ set(kept))}")


g.await_backups()
check("at first")
g.must("erase", "whole", "--yes")
finish(g, f"sessions/{sessions['part']}/erase", {"below": 3})
first_kept.update(whole=10, part=3)
check("after two erasures")
if faults:
    verdict(True, faults[0])
version = DeltaTable(root).version()
is_trimmed = lambda: not glob.glob(f"{root}/_delta_log/{0:020}.json")
wait_for("a checkpoint", lambda: check("from a checkpoint", "--keep", "1s") or is_trimmed())
if DeltaTable(root).version() != version:
    faults.append("a round with no news made a version")
finish(g, f"sessions/{sessions['part']}/erase", {"below": 7})
first_kept.update(part=7)
check("after a further erasure")
shutil.rmtree(f"{root}/_delta_log")
check("made again")

# Parquet readers do not look at the header, without which the keeper cannot find the rows.
objects = {
    it: it.read_bytes() for it in (Path(uri.removeprefix("file://")) for uri in DeltaTable(root).file_uris())
}
g.must("erase", "later", "--yes")
first_kept.update(later=10)
g.stop()
for path, contents in objects.items():
    path.write_bytes(contents[:8] + bytes(8) + contents[16:])
if g.run("table", g.lake, "--once").returncode == 0:
    faults.append("the keeper did not name the damage")
try:
    faults.append(f"beside damaged objects, a query gives {len(given())} reports")
except Exception as error:
    print(f"beside damaged objects, a query fails: {error}")
for path, contents in objects.items():
    path.write_bytes(contents)
check("once they are put back")
verdict(bool(faults), "; ".join(faults) or "no erased report was given")
