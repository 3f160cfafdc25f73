"""Bugs 1645 and 1646. A restore knows of a store that has reports, and that the new group does not use. `erase --now` must
name it, and succeed once it is declared wiped.

left: the archive has moved while two servers were down, and those then begin an unsafe recovery. Their directory is the latest.
copy: the restore is given only a copy of the store. spare: it is given both, and goes on with the original.
first-run: a run that failed had another --to."""

import os
import shutil
import sys

from erasure_rig import files_with, secrets, send
from group import copy_live_store, is_refused, need, verdict
from sources_rig import Group, begin_unsafe_recovery, destroy, say

group, case = Group([1] * 5).found(), sys.argv[1]
old, other = group.id, f"{group.root}/other"
group.enroll("van")
sent = send(group, "van", secrets(10))
if case == "first-run":
    os.mkdir(other)
    os.makedirs(obstacle := f"{group.root}/restored/restored-sessions.json")  # So that it fails late.
    need(group.restore("--to", other, "--revoked", "/dev/null").returncode, "the first run did not fail")
    os.rmdir(obstacle)
    group.must_restore("--revoked", "/dev/null")
else:
    group.with_archive().await_archived()
    if case == "left":
        group.kill(4, 5)
        need(group.report("van", ["more"], patience=120), "no ack")
        group.must("archive", "pause")
        other, group.lake = group.lake, copy_live_store(group.lake, other)
        group.with_archive().await_backups()
        destroy(group, 1, 2, 3)
        group.start(4, 5)
        begin_unsafe_recovery(group, [1, 2, 3])[0].kill()
        group.must_restore("--plan", f"{group.root}/plan.toml", "--trust-earlier-backups")
    else:
        group.stop()
        shutil.copytree(group.lake, other)
        if case == "copy":
            other, group.lake = group.lake, other
        group.must_restore(*["--from", other] * (case == "spare"), "--from", group.lake)
    shutil.rmtree(f"{group.lake}/group-{old}")
group.must("declare-wiped", 1, 2, 3, 4, 5)
need(files_with(sent, other), "the other store has no report")
erase = "erase", "van", "--yes", "--now"
if not is_refused(say(group, *erase, timeout=200), other):
    verdict(True, "`erase --now` exits 0, though the other store has the reports")
group.must("declare-wiped", "--store", other)
done = say(group, *erase, timeout=200)
verdict(done.returncode, f"once that store is declared wiped, `erase --now` exits {done.returncode}")
