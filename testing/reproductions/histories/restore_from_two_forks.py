"""A group with no archive goes back to snapshots unnoticed, and runs on, so two sets of disks have gone their own ways. Each side
has acknowledged reports, revoked a van and erased another. The operator gives all ten disks. Whichever side is kept, the other's
endings must hold and its dates be refused. The new group is then restored from its own disks, and must say the same.

split: the shard has split on one side only, so the disks must be refused, and one side's must do."""

import os
import shutil
import sys
import time

from group import is_refused, verdict
from restore_rig import Fleet


def now():
    time.sleep(1)
    return int(time.time() * 1000)


def live(side):
    since = now()
    assert group.report(f"van-{side}", [f"{side}1", f"{side}2"], patience=90)
    dates[side] = "--since", since, "--until", now()
    group.must("revoke", f"stolen-{side}")
    group.must("erase", f"gone-{side}", "--yes")


def check(when):
    kept = []
    for side in "ab":
        reports, error = group.query(f"van-{side}", *dates[side])
        if reports != [f"{side}1", f"{side}2"] and "--skip-lost" not in (error or ""):
            verdict(True, f"{when}, side {side}'s dates read as {reports}, with {error!r}")
        kept += group.query(f"van-{side}", "--skip-lost")[0]
        sent = group.run(
            "send", f"stolen-{side}", "--to", group.addresses(1)[0], "--patience", 60, input="x\n"
        )
        if not is_refused(sent, "has been revoked") or group.query(f"gone-{side}") != ([], 0):
            verdict(True, f"{when}, side {side}'s revocation or erasure has been undone")
    if kept not in (["0", "a1", "a2", "0"], ["0", "0", "b1", "b2"]):
        verdict(True, f"{when}, the vans have {kept}")
    return kept


group, dates = Fleet([1] * 5).found(), {}
for name in (f"{kind}-{side}" for kind in ("van", "stolen", "gone") for side in "ab"):
    group.enroll(name)
    assert group.report(name, ["0"], patience=90)
group.take_cold_copy(snapshot=True)
live("a")
if "split" in sys.argv:
    group.must("split", 0)
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/side-a{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
live("b")
options, second = ("--revoked", os.devnull), [group.data(it) for it in group.copied]

if "split" in sys.argv:
    done = group.restore(*options, disks=first + second)
    if done.returncode:
        assert is_refused(done, "one side only")
        group.must_restore(*options, disks=first)
        verdict(
            group.query("van-a") != (["0", "a1", "a2"], 0), "the two sides were refused, and one was restored"
        )
else:
    group.must_restore(*options, disks=first + second)
kept = check("after the restore")

# A purge that is under way keeps the next group degraded until the folder of this one is deleted, as the guide says.
folder, group.await_health = f"{group.root}/new-lake/group-{group.id}", lambda: None
# Its first backups may not have been made yet.
group.must_restore("--from", f"{group.root}/new-lake", "--group", group.id, *options)
shutil.rmtree(folder)
del group.await_health
group.await_health()
verdict(check("after a second restore") != kept, f"both sides' endings hold, and the vans have {kept}")
