"""The operator keeps what the guide says to keep: a copy of `authority/`, and the successors' keys. The
root is then replaced, and every disk is lost before a new copy is made. The guide's "If the root has been
replaced since" is followed to the letter. Control: --with-founding, which has kept `founding.json` too."""

import shutil
import sys

from group import verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
safe = f"{old.root}/safe"
shutil.copytree(f"{old.dir}/authority", f"{safe}/old/authority")
if "--with-founding" in sys.argv:
    shutil.copy(f"{old.dir}/founding.json", f"{safe}/old")
old.must("root", "roll", f"{old.dir}/successor/root-1.key")
shutil.copytree(f"{old.dir}/successor", f"{safe}/successor")
assert old.report("van", ["a", "b"])
old.await_archived()
old.lose_every_disk()
vehicles, old.dir = old.dir, f"{safe}/old"

print("restore:", Restored(old).said.stderr)
roll = old.run("root", "roll", f"{safe}/successor/root-1.key", "--next", f"{safe}/successor/root-2.key")
print("root roll:", roll.returncode, roll.stdout, roll.stderr)
new = Restored(old)
if new.said.returncode:
    verdict(True, f"the archive cannot be restored: {new.said.stderr.strip()}")
old.dir = vehicles
verdict(
    not (new.found().report("van", ["c"], old) and new.query("van")[0] == ["a", "b", "c"]),
    "the group is restored",
)
