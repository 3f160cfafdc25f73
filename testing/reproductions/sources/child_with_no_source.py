"""A shard splits, and its children's backups are later lost. A restore must name them, and count all since the
split as lost, though the closed parent's clock went on.

Control: no backup rots."""

import calendar
import glob
import os
import re
import shutil
import sys
import time

from group import noise, verdict
from rig import flip
from sources_rig import CONTROL, Group, is_acknowledged, tracker

now_ms = lambda: int(time.time() * 1000)
group = Group([1] * 5).found().with_archive("1s")
for name in "van", "stolen":
    group.enroll(name)
    group.report(name, ["first"]) or sys.exit("set-up failed: no ack")
group.must("split", 0)
time.sleep(3)
since = now_ms()
group.report("van", sent := noise(20, 100)) or sys.exit("set-up failed: no ack")
until = now_ms() + 1
group.must("revoke", "stolen")
revoked_at = time.time()
group.await_archived()
group.stop()
folders = {it: f"{group.lake}/group-{group.id}/backups/{it}" for it in group.backups() if it > 4}
for path in (
    it for folder in folders.values() for it in glob.glob(f"{folder}/*") if not CONTROL and "#" not in it
):
    flip(path, os.path.getsize(path) // 2)

if (done := group.restore(disks=[])).returncode:
    for folder in folders.values():
        shutil.move(folder, group.root)
    done = group.must_restore(disks=[])
dates, faults = [re.search(rf"(?m)^{it} .* (\S+)$", done.stdout)[1] for it in folders], []
if not CONTROL and "No backup or disk has shards" not in done.stderr:
    faults.append("the children are not named")
is_later = lambda date: (
    date.endswith("Z") and calendar.timegm(time.strptime(date, "%Y-%m-%dT%H:%M:%SZ")) > revoked_at
)
if all(map(is_later, dates)) and is_acknowledged(group, tracker(group, "stolen")):
    faults.append("a van that was revoked before `VEHICLES AS OF` is acknowledged")
left, error = group.query("van", "--since", since, "--until", until)
if error and "--skip-lost" not in error:
    sys.exit(f"set-up failed: {error}")
if not error and left != sent:
    faults.append(f"a query by date gives {len(left)} of 20 reports, and exits 0")
verdict(faults, "; ".join(faults) or "the dates that the restore gives are true, and no answer is short")
