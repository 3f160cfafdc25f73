"""Bug 887. A copy of the authority's folder from before a restore must give the old group no new key, even with --yes."""

import os

from group import is_refused, need, verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.await_backups()
copy = old.copy_folder("copy")
need(not (said := Restored(old).said).returncode, said)
for command in ["rekey", "--fresh"], ["recover"]:
    if not is_refused(old.run_from(copy, *command, "--yes", timeout=120), "was restored as group"):
        verdict(True, f"{command} was not refused")
os.remove(f"{old.lake}/group-{old.id}/restored")
old.await_health()
verdict(old.run_from(copy, "rekey", "--fresh").returncode, "a fresh rekey must work once the note is deleted")
