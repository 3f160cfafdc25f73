"""A group of 0.2.0 runs the new release, not yet finalised. Server 5 starts with its disk unmounted. After finalising,
`erase --now` exits 0 while that disk has the report. With --control the group is finalised first."""

import os
import time
from pathlib import Path

from group import BINARY, need, noise, verdict
from previous_release import previous
from sources_rig import CONTROL, Group, say

g = Group([2, 2, 1], binary=previous(release="0.2.0")).found()
g.must("enroll", "van")
need(g.send("van", secret := noise(1, 40), 1), "ack")
g.binary = BINARY
g.install(BINARY)
g.await_health()
if CONTROL:
    g.must("upgrade", "--finalise")
    time.sleep(12)
g.power_off(5)
os.rename(g.data(5), disk := f"{g.root}/unmounted")
os.makedirs(g.data(5))
g.start(5)
g.await_health()
if not CONTROL:
    say(g, "upgrade", "--finalise").check_returncode()
done = say(g, "erase", "van", "--now", "--yes")
left = [it.name for it in Path(disk).rglob("*") if it.is_file() and secret[0].encode() in it.read_bytes()]
verdict(not done.returncode and left, f"erase --now exits {done.returncode}; the disk has {left}")
