"""One `restore --disk` gives a vehicle an ended key back, or drops its revocation, after eight or nine replacements.

Arguments: parent|since [control].

parent: the shard splits; the key is replaced 9 times (control: 8); cold copy; nothing else happens; restore.
since: cold copy; the key is replaced 8 times (control: 7), and revoked; restore.
"""

import glob
import shutil
import sys

from group import verdict
from restore_rig import Fleet

mode, control = sys.argv[1], "control" in sys.argv
group = Fleet([1] * 5).found().with_archive()
group.enroll("van")


def keep(label):
    return shutil.copy(glob.glob(f"{group.dir}/vehicles/van/*.json")[0], f"{group.root}/{label}.json")


def saves(key):
    to = group.addresses(1)[0]
    return group.run("send", "--credentials", key, "--to", to, "--patience", 8, input="x\n").returncode == 0


first = keep("first")
assert saves(first)
group.must("split", 0) if mode == "parent" else group.take_cold_copy()
for _ in range((9 if mode == "parent" else 8) - control):
    group.must("enroll", "van", "--replace")
last = keep("last")
assert saves(last) and not saves(first)
group.take_cold_copy() if mode == "parent" else group.must("revoke", "van")
group.await_backups()
group.return_to_cold_copy()
group.must_restore()
group.await_health()
print(group.must("vehicle", "van"))
old, new = saves(first), saves(last)
verdict(old or new != (mode == "parent"), f"the first key saves reports: {old}; the latest does: {new}")
