"""Two vans' reports are archived after the last backup that survives, and the group is restored from the archive.
It knows one van, with no reports, and has never heard of the other. `erase` must say where their reports may be."""

import shutil

from erasure_rig import files_with, secrets, send, until
from group import verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.enroll("known")
old.await_backups()
backups, earlier = f"{old.lake}/group-{old.id}/backups", f"{old.root}/earlier"
old.stop()
shutil.copytree(backups, earlier)
old.start(1, 2, 3, 4, 5)
old.await_health()
old.enroll("unknown")
sent = {name: send(old, name, secrets(5)) for name in ("known", "unknown")}
until(lambda: all(files_with(it, old.lake) for it in sent.values()), 120, "the reports to be archived")
HINT = "former group's folder"
assert HINT not in old.run("erase", "known").stderr
old.lose_every_disk()
shutil.rmtree(backups)
shutil.copytree(earlier, backups)
shutil.rmtree(f"{old.lake}/group-{old.id}/vouchers")  # Or the restore would keep those reports.

new, misled = Restored(old).found(), []
for name, reports in sent.items():
    done = new.run("erase", name, "--yes", "--now")
    print(name, done.returncode, done.stdout, done.stderr)
    if files_with(reports, old.lake) and HINT not in done.stderr:
        misled.append(name)
shutil.rmtree(f"{old.lake}/group-{old.id}")
left = [name for name, reports in sent.items() if files_with(reports, old.lake)]
verdict(
    bool(misled or left), f"`erase` was silent about {misled}, and without that folder the store has {left}"
)
