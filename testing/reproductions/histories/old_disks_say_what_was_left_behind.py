"""Bug 1061. A group that cannot reach its store runs on after its restore. Before its disks are wiped, the check that
`restore` prints must name what only they have, and its advice must give the reports."""

import os

from group import need, verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
for van in "van", "stolen", "parked":
    old.enroll(van)
    need(old.report(van, ["first"], patience=60), "ack")
old.await_archived()
old.take_snapshots_while_running()
os.rename(old.lake, elsewhere := f"{old.root}/elsewhere")
old.lake = elsewhere
new = Restored(old)
need(not new.said.returncode, new.said)
if "inspect --left-behind" not in new.said.stdout:
    verdict(True, "`restore` has the old disks wiped unchecked")
need(old.report("van", ["lost"], patience=90), "ack")
old.stop()

new.must("inspect", "--left-behind", f"{old.root}/copy1")
checks = [new.run("inspect", "--left-behind", old.data(it)) for it in range(1, 6)]
named = sum(it.returncode == 1 and it.stdout == "van: 1 later report\n" for it in checks)
rehearsal = Restored(old, "--rehearse", "--group", old.id, "--disk", *map(old.data, range(1, 6))).found()
reports = rehearsal.query("van")[0]
verdict(named < 3 or reports != ["first", "lost"], f"{named} disks name the report, and give {reports}")
