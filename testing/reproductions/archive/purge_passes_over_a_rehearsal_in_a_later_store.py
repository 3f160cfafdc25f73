"""Bug 1343. A group with no archive rehearses a restore from copies of its disks, `--to` a store, and then takes that store as
its archive. `erase --now` exits 0 while the rehearsal's folder, in the group's own store, has every report.

With --control the archive is set first, so the rehearsal has it as `--from`, and the purge waits."""

import glob
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from erasure_rig import files_with, secrets, send
from group import need, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, Group, say

group = Group([1] * 5).found()
group.enroll("van")
sent = send(group, "van", secrets(20))
group.take_cold_copy()
os.mkdir(lake := f"{group.root}/lake")
if CONTROL:
    group.with_archive("1day")
    wait_for("the first backups", lambda: len(group.backups()) == 5)
disks = [f"{group.root}/copy{it}" for it in range(1, 6)]
sources = "--old-dir", group.dir, "--disk", *disks, "--from" if CONTROL else "--to", lake
group.run_from(f"{group.root}/rehearsal", "restore", *sources, "--rehearse", "--yes").check_returncode()
group.with_archive("1day")
erasure = ThreadPoolExecutor().submit(say, group, "erase", "van", "--yes", "--now", timeout=400)
wait_for("the purge", lambda: erasure.done() or "rehearsal" in str(group.status()), 200)
if not erasure.done():
    (folder,) = set(glob.glob(f"{lake}/group-*")) - {f"{lake}/group-{group.id}"}
    shutil.rmtree(folder)
need(not erasure.result().returncode, "the erasure")
left = sum(files_with(sent, lake).values())
verdict(left, f"`erase --now` succeeded, and its store has {left} of the 20 reports")
