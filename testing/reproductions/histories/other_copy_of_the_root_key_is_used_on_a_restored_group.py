"""Bug 887. A copy of the authority's folder from before a restore must give the old group no new key, even with --yes.

`disks`: the old group has no store, and is restored from copies of its disks, so nothing can tell that folder."""

import os
import sys

from group import is_refused, need, verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found()
if "disks" in sys.argv:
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
    refused = is_refused(old.run_from(copy, "rekey", "--fresh", "--yes"), "was restored as group")
    verdict(not refused, f"a fresh rekey of the old group was refused: {refused}")
old.with_archive().await_backups()
copy = old.copy_folder("copy")
need(not (said := Restored(old).said).returncode, said)
for command in ["rekey", "--fresh"], ["recover"]:
    if not is_refused(old.run_from(copy, *command, "--yes", timeout=120), "was restored as group"):
        verdict(True, f"{command} was not refused")
os.remove(f"{old.lake}/group-{old.id}/restored")
old.await_health()
verdict(old.run_from(copy, "rekey", "--fresh").returncode, "a fresh rekey must work once the note is deleted")
