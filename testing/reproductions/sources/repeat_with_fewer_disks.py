"""Bug 1348. A restore fails near its end, and is repeated with the same --dir, as it says. If the sources are then others, the
first run's objects stay in the new group's own folder, and `erase --now` exits 0 while they have the reports.

Here the first run has the last disks, and the second only earlier copies. With --more, which holds, the second has both.
With --control, both runs have the last disks."""

import os
import shutil
import sys

from erasure_rig import files_with, secrets, send
from group import need, verdict
from sources_rig import CONTROL, Group, say

group = Group([1] * 5, flush_bytes=4096).found().with_archive("1day")
group.enroll("van")
sent = send(group, "van", secrets(10))
group.take_cold_copy()
for _ in range(14):
    sent += send(group, "van", secrets(10))
group.stop()
old, last, copies = (
    group.id,
    [group.data(it) for it in range(1, 6)],
    [f"{group.root}/copy{it}" for it in range(1, 6)],
)
os.mkdir(note := f"{group.lake}/group-{old}/restored")  # So that one write fails.
need(group.restore(disks=last).returncode, "the first run did not fail")
os.rmdir(note)
group.must_restore(disks=last if CONTROL else last + copies if "--more" in sys.argv else copies)
shutil.rmtree(f"{group.lake}/group-{old}")
group.must("declare-wiped", 1, 2, 3, 4, 5)
done = say(group, "erase", "van", "--yes", "--now", timeout=100)
left = files_with(sent, group.lake)
verdict(
    done.returncode == 0 and left,
    f"`erase --now` exited {done.returncode}, and the group's own folder has {sum(left.values())} of 150 reports",
)
