"""P607. Three of five servers are lost, and the group is restored elsewhere. The other two come back. `root roll` from an
earlier copy of the folder must be refused, since those two can read the store's note. --control: all five come back."""

import glob
import time

from group import need, verdict
from https import call
from restore_rig import Fleet, Restored
from steps import CONTROL

old = Fleet([1] * 5).found().with_archive()
old.await_backups()
copy = old.copy_folder("copy")
old.kill(1, 2, 3, 4, 5)
need(not (said := Restored(old).said).returncode, said)
back = (1, 2, 3, 4, 5) if CONTROL else (4, 5)
old.start(*back)
old.await_answers(*back)
time.sleep(3)
rekey = old.run_from(copy, "rekey", "--fresh", "--yes", timeout=60)
need("was restored as group" in rekey.stderr, "the servers cannot read the note")
rolls = lambda: len(call(old, 4, "admin", "GET", "/v1/directory")[1]["signed"].get("rollovers", []))
before = rolls()
without = () if CONTROL else ("--without", "1-3")
roll = old.run_from(copy, "root", "roll", glob.glob(f"{copy}/successor/*")[0], *without, "--yes", timeout=50)
refused = "was restored as group" in roll.stderr
verdict(
    not refused and rolls() > before,
    f"refused: {refused}; the old group's rollovers went from {before} to {rolls()}",
)
