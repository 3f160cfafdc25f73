"""A site is added after a cold copy, and one of its vehicles is revoked, which the archive's backups
record. The operator runs `restore --in-place`, and repeats the `add` as the guide says. Control: `local`,
which is revoked at the same time in a founding site."""

import shutil

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("stolen", "s6"), group.enroll("swapped", "s6"), group.enroll("local", "s1")
assert all(group.report(name, ["mine"]) for name in ("stolen", "swapped", "local"))
shutil.copytree(f"{group.dir}/vehicles/swapped", f"{group.dir}/vehicles/old-device")
group.must("revoke", "stolen"), group.must("revoke", "local"), group.must("enroll", "swapped", "--replace")
group.await_backups()

group.return_to_cold_copy()
asked = group.run("restore", "--in-place")
print(asked.stdout, asked.stderr, group.must("restore", "--in-place", "--yes"))
group.start(6)
again = group.run("add", "--resume", 6)
print(again.stdout, again.stderr)
group.await_health()
accepted = [name for name in ("stolen", "old-device", "local") if group.report(name, ["thief"], patience=6)]
verdict(accepted, f"of the revoked and replaced keys, these are accepted again: {accepted}")
