"""Makes the tarball of all that a release stores. Run it once for a release, in that release's source tree,
with WRENFIELD and WRENFIELD_KAFKA naming its programs. The keys in the tarball guard nothing else."""

import glob
import json
import os
import shutil
import tarfile

from fixture import LAKE, TARBALL, Kafka, claim_the_network, feed, reports_of

import restore_rig
from restore_rig import Fleet, Restored
from tracker import Tracker

VANS = ["van1", "van2", "van3", "van4", "sleeper", "replaced", "stolen", "purged", "erased"]


def everyone_reports(group, when):
    for name in VANS:
        if name != "stolen" or group is lost and when != "archived":
            assert group.report(name, [f"{name}-{when}-{n}" for n in range(3)]), name


lost = Fleet([1] * 5)
os.chdir(lost.root)
lost.lake = LAKE
lost.found().with_archive()
for name in [*VANS, "tracker"]:
    lost.enroll(name, "s2" if name == "van4" else "s1")
everyone_reports(lost, "first")
lost.must("split", 0)
everyone_reports(lost, "split")
lost.must("revoke", "stolen")
lost.must("erase", "purged", "--now", "--yes", timeout=300)
lost.must("enroll", "replaced", "--replace")
everyone_reports(lost, "archived")
lost.await_archived()
lost.lose_every_disk()

restore_rig.claim_network = claim_the_network
group = Restored(lost)
for kept in "lake", "group/vehicles":
    shutil.copytree(kept, f"{group.root}/{kept}", dirs_exist_ok=True)
os.chdir(group.root)
group.found()
everyone_reports(group, "restored")
# Only 0.1.0 restored running servers. A later release's restores all store what the one above did.
if "--disk" not in group.must("restore", "--help"):
    group.take_cold_copy()
    group.return_to_cold_copy()
    group.must("restore", "--in-place", "--yes", timeout=300)
group.await_health()
group.with_archive()
everyone_reports(group, "in-place")
group.await_archived()
archived = {name: reports_of(group, name) for name in VANS}
group.must("table", LAKE, "--once")

group.with_archive("100day")
for role, name in ("reader", "partner"), ("reader", "leaver"), ("enroller", "factory"):
    group.must("credential", "issue", role, name)
group.must("credential", "revoke", "leaver", "--yes")
group.must("quota", "--reports-per-s", 77, "--yes")
group.must("split", 1)
everyone_reports(group, "coded")
group.must("compact")
group.must("erase", "erased", "--yes")
group.must("rekey", "--fresh")
tracker = Tracker(glob.glob("group/vehicles/tracker/*.json")[0], group.addresses(min(group.servers))[0])
tracker.push(b"tracker-sent")
assert tracker.drain(60)
tracker.push(b"tracker-held")

kafka = Kafka()
kafka.sink(group, len(feed(group, "cursors")))
everyone_reports(group, "logged")
expected = {
    "servers": sorted(group.servers),
    "archived": archived,
    "reports": {name: reports_of(group, name) for name in VANS},
    "after_cursors": feed(group, shutil.copy("cursors", "spare-cursors")),
    "kafka": kafka.read("reports-cursors"),
}
assert len(expected["after_cursors"]) == 3 * (len(VANS) - 1)
group.power_off(*group.servers)
assert not group.send("sleeper", ["sleeper-held"], expected["servers"][0], patience=1)

open("expected.json", "w").write(json.dumps(expected))
open("flash", "wb").write(tracker.flash)
# Unpacking copies each disk, and by this file its server would know that.
for origin in glob.glob("data*/origin"):
    os.remove(origin)
with tarfile.open(TARBALL, "w:xz") as tarball:
    for name in "expected.json", "cursors", "flash", "group", "lake", *sorted(glob.glob("data*")):
        tarball.add(name)
