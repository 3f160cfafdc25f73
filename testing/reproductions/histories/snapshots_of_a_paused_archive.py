"""In one maintenance window the operator pauses the archive, snapshots the stopped servers' disks, copies the
store, and moves to the copy. A van has been revoked meanwhile. Every disk goes back to its snapshot. The group must
serve nobody until `restore --disk`.

off: the archive is turned off instead of moved.
interrupted: the move got no further than its note, and there is only a blackout. The group must go on."""

import os
import shutil
import sys

from erasure_rig import until
from group import copy_live_store, verdict
from restore_rig import Fleet

is_off = "off" in sys.argv
group = Fleet([1] * 5).found().with_archive(after="1day")
for name in ("stolen", "van"):
    group.enroll(name)
    assert group.report(name, ["a1"])
until(lambda: sum(map(bool, group.backups().values())) == 5, 120, "the first backups")
group.must("archive", "pause")
at_the_pause = group.backups()
group.await_health = lambda: until(lambda: group.report("van", ["a2"]), 120, "an ack")
group.take_cold_copy(snapshot=True)
del group.await_health
group.must("revoke", "stolen")
first, copied = group.lake, group.backups()
if is_off:
    group.must("archive", "off")
else:
    group.lake = copy_live_store(first, f"{group.root}/second")
    group.with_archive(after="1day")
    until(lambda: all(it - copied[shard] for shard, it in group.backups().items()), 120, "later backups")

# They are a sign of their own (bug 332), and would hide a failure to follow the note.
group.lose_every_disk()
group.remove_traces(first, at_the_pause)

if "interrupted" in sys.argv:
    # The snapshots and the note are then all that a command which was killed before its change leaves.
    shutil.rmtree(group.lake)
    shutil.copytree(first, group.lake)
    os.remove(f"{group.lake}/group-{group.id}/left")
    group.return_to_cold_copy()
    goes_on = group.report("van", ["b1"], patience=90)
    group.stop()
    shutil.rmtree(group.lake)
    group.start(*group.copied)
    until(lambda: "cannot be asked" in group.run("status").stdout, 120, "the wait for the next store")
    os.remove(f"{first}/group-{group.id}/left")
    is_freed = group.report("van", ["b2"], patience=90)
    verdict(not (goes_on and is_freed), f"it goes on: {goes_on}; and without the next store: {is_freed}")

group.return_to_cold_copy()
sign = "cannot be asked" if is_off else "later backups"
is_served = lambda: group.report("stolen", ["x"], patience=3)
until(lambda: sign in group.run("status").stdout or is_served(), 120, "a sign, or an ack")
if is_served():
    verdict(True, "with no restore, the revoked van is acknowledged")
open(revoked := f"{group.root}/revoked", "w").write("stolen")
if is_off:
    # The refusal says so, since the group had no later store.
    assert "turned its archive off" in group.restore("--revoked", revoked).stderr
    os.remove(f"{group.lake}/group-{group.id}/left")
group.must_restore(*(["--revoked", revoked] if is_off else ["--from", group.lake]))
reports, is_accepted = group.report("van", ["b1"], patience=90), is_served()
verdict(is_accepted or not reports, f"restored; the van reports: {reports}; the revoked one: {is_accepted}")
