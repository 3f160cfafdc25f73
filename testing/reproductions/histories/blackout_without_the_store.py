"""After a blackout the store cannot be reached. The group must serve nobody, say why, and go on by itself once the store
is back. A failover without the store must then hold nothing up.

unwritable: the store can be read, but takes no footprint.
gone: the store never comes back, and the operator does as `status` says."""

import os
import shutil
import sys

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive(after="1day")
group.enroll("van"), group.enroll("early")
assert group.report("van", ["a1"], patience=120)
until(lambda: sum(map(bool, group.backups().values())) == 5, 120, "the first backups")

servers, away = list(group.servers), f"{group.root}/away"
footprints = f"{group.lake}/group-{group.id}/footprints"
group.power_off(*servers)
if "unwritable" in sys.argv:
    # Permissions would not stop root.
    shutil.rmtree(footprints)
    os.symlink(away, footprints)
else:
    os.rename(group.lake, away)
group.start(*servers)

signs = lambda: [it["rolled_back"] for it in group.status().get("shards", [])]
is_served = lambda: group.report("early", ["x"], patience=3)
until(lambda: signs() == ["unchecked"] * 5 or is_served(), 120, "every shard's sign, or an ack")
print(said := group.run("status").stdout)
if is_served():
    verdict(True, "a report was acknowledged before the store had a footprint")
assert "as soon as their leaders can read and write the store" in said

if "unwritable" in sys.argv:
    assert "File exists" in said, "the store's own error is shown"
    os.mkdir(away)
elif "gone" in sys.argv:
    assert "`wrenfield restore --disk` with --store-is-lost" in said
    os.mkdir(another := f"{group.root}/another")
    group.must_restore("--to", another, "--store-is-lost", "--revoked", os.devnull)
    group.lake = another
else:
    os.rename(away, group.lake)
assert group.report("van", ["a2"], patience=120)

os.rename(group.lake, f"{group.root}/away again")
group.power_off(1)
is_acknowledged = group.report("van", ["a3"], patience=120)
if "gone" in sys.argv:
    # The restore has put a1 there.
    os.rename(f"{group.root}/away again", group.lake)
read = group.query("van")
verdict(not is_acknowledged or read != (["a1", "a2", "a3"], 0), f"it waited, went on, and gives {read}")
