"""In a group of 0.2.0, server 5 starts with its disk unmounted. After the migration, `erase --now` must not exit 0 while
that disk has the report. With --control the group is migrated first."""

import os
import shutil
import time

from erasure_rig import files_with, secrets, send
from group import is_refused, verdict
from previous_release import previous
from restore_rig import wait_for
from sources_rig import CONTROL, Group, say

g = Group([2, 2, 1], binary=previous(release="0.2.0")).found()
g.must("enroll", "van")
secret = send(g, "van", secrets(1))
if CONTROL:
    g.migrate()
    time.sleep(12)
wait_for("server 5 to have the report", lambda: files_with(secret, g.data(5)))
g.power_off(5)
os.rename(g.data(5), disk := f"{g.root}/unmounted")
os.makedirs(g.data(5))
g.start(5)
g.await_health()
erase = lambda: say(g, "erase", "van", "--now", "--yes", timeout=240)
if not CONTROL:
    g.migrate(declares_wiped=False)
place = "5" if CONTROL else "--earlier-disks"
if not is_refused(erase(), f"declare-wiped {place}"):
    verdict(True, "`erase --now` exits 0 while the disk has the report")
shutil.rmtree(disk)
g.must("declare-wiped", place)
code, left = erase().returncode, files_with(secret, g.root)
verdict(code or left, f"after its advice, `erase --now` exits {code}, and the report is in {left}")
