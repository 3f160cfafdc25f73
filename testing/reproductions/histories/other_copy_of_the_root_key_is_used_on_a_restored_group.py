"""Bug 887. A copy of the authority's folder from before a restore must give the old group no new key, even with --yes.

`disks`: the old group has no store, and is restored from copies of its disks, so nothing can tell that folder. The
command must say so, and what the old group then acknowledges must be written out from its disks."""

import os
import sys

from group import is_refused, need, verdict
from left_behind import reports_named_by
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found()
if "disks" in sys.argv:
    old.enroll("van")
    copy = old.copy_folder("copy")
    old.take_cold_copy()
    old.stop()
    os.mkdir(lake := f"{old.root}/lake")
    sources = (
        "--old-dir",
        old.dir,
        "--revoked",
        "/dev/null",
        "--disk",
        *(f"{old.root}/copy{it}" for it in old.copied),
    )
    need(
        not old.run_from(f"{old.root}/new", "restore", *sources, "--to", lake, "--yes").returncode,
        "a restore",
    )
    old.start(*old.copied)
    old.await_health()
    is_flagged = "no store can say whether" in old.run_from(copy, "rekey", "--fresh", "--yes").stderr
    need(old.report("van", ["drawn-back"], patience=90), "an ack")
    old.stop()
    done = old.run_from(f"{old.root}/new", "inspect", "--left-behind", *map(old.data, old.copied))
    written = reports_named_by(done)
    verdict(
        not is_flagged or written != [("van", "drawn-back")],
        f"the rekey warned: {is_flagged}; the old disks give {written}",
    )
old.with_archive().await_backups()
copy = old.copy_folder("copy")
need(not (said := Restored(old).said).returncode, said)
for command in ["rekey", "--fresh"], ["recover"]:
    if not is_refused(old.run_from(copy, *command, "--yes", timeout=120), "was restored as group"):
        verdict(True, f"{command} was not refused")
os.remove(f"{old.lake}/group-{old.id}/restored")
old.await_health()
verdict(old.run_from(copy, "rekey", "--fresh").returncode, "a fresh rekey must work once the note is deleted")
