"""Someone with the store's credentials, which every server has, swaps the root's successor in the backups
for a key of their own, and mends the checksums. The operator then runs `restore` with the real root key.
Whom does the new group, and a vehicle enrolled in it, take for the successor? Are the old vehicles served?
Control: with `control` as the argument, the backups are left alone."""

import glob
import json
import os
import shutil
import sys
import time

from group import Group, is_refused, verdict
from xxh3 import xxh3

group, thief, new = Group([1] * 5).found(), Group([1] * 5), Group([1] * 5)
os.mkdir(f"{group.root}/lake")
group.must("enroll", "van")
assert group.send("van", ["a report"], via=1)
group.must("archive", "set", f"{group.root}/lake")
backups = lambda: glob.glob(f"{group.root}/lake/group-*/backups/*/*[0-9]")
while len(backups()) < 5:
    time.sleep(0.5)
group.kill(*group.servers)

successor = lambda it: json.load(open(f"{it.dir}/founding.json"))["successor"]
ours, theirs = successor(group), successor(thief)
for path in backups() if "control" not in sys.argv else []:
    body = (
        open(path, "rb")
        .read()[:-8]
        .replace(bytes.fromhex(ours), bytes.fromhex(theirs))
        .replace(ours.encode(), theirs.encode())
    )
    open(path, "wb").write(body + xxh3(body).to_bytes(8, "little"))

shutil.rmtree(new.dir)
restored = new.run(
    "restore",
    "--old-dir",
    group.dir,
    "--from",
    f"{group.root}/lake",
    "--plan",
    f"{new.root}/plan.toml",
    "--yes",
)
if is_refused(restored, "altered the backups"):
    verdict("control" in sys.argv, f"restore refused: {restored.stderr.strip()}")
new.start(*sorted(int(it) for it in os.listdir(f"{new.dir}/servers")))
new.must("bootstrap")
new.await_health()
is_served = (
    group.run("send", "van", "--to", new.addresses(1)[0], "--patience", 10, input="after\n").returncode == 0
)
new.must("enroll", "later")
trusts_thief = theirs in open(glob.glob(f"{new.dir}/**/later/credentials.json", recursive=True)[0]).read()
roll = new.run("root", "roll", f"{group.dir}/successor/root-1.key")
print("root roll, with the real successor:", roll.returncode, roll.stderr.strip())
verdict(
    successor(new) != ours,
    f"restore exited 0 and the group is healthy; its successor is {'the thief' if successor(new) == theirs else 'ours'}; "
    f"a new vehicle {'trusts' if trusts_thief else 'does not trust'} the thief's key; the old vehicle is {'served' if is_served else 'locked out'}",
)
