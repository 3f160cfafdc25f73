"""A tracker fills its flash out of coverage, and meanwhile the group has a `rekey --fresh`. Back in
coverage, the power is cut once, as it erases a sector to store the new handshake key. From then on it can
store no checkpoint, so it never takes the key, never handshakes, and never empties its flash: no report of
it arrives again, through any number of reboots.

Sixteen trackers differ only in how much they had sent before, which decides how full their checkpoint
sectors are. Each has a twin with no power cut, as the control. Run it in the checkout: it builds
firmware/."""

import sys

from group import Group, verdict
from tracker import Tracker

group, trackers = Group([2, 2, 1]).found(), {}
for sectors_sent in range(1, 17):
    for is_cut in (False, True):
        name = f"van-{sectors_sent}-{'cut' if is_cut else 'control'}"
        group.must("enroll", name)
        tracker = Tracker(f"{group.dir}/vehicles/{name}/credentials.json", group.addresses(1)[0])
        for _ in range(3 * sectors_sent):
            if tracker.push(b"x" * 1000) or not tracker.drain():
                sys.exit("set-up failed: a report was not acknowledged")
        while tracker.push(b"y" * 100) == 0:
            pass
        trackers[name] = (tracker, is_cut)

group.must("rekey", "--fresh")
stuck = []
for name, (tracker, is_cut) in trackers.items():
    held, tracker.cut_at_next_erase = tracker.pending(), is_cut
    for _ in range(4):
        if tracker.drain(10):
            break
        tracker.boot()
    else:
        stuck.append(name)
        print(
            f"{name}: {tracker.pending()} of {held} reports are still held after 3 reboots; wrenfield_receive gave {tracker.statuses},",
            f"and wrenfield_push gives {tracker.push(b'z' * 100)}",
        )
if any("control" in name for name in stuck):
    sys.exit("set-up failed: a control did not deliver")
verdict(
    stuck, f"{len(stuck)} of 16 trackers are silent for good after one power cut; all 16 controls delivered"
)
