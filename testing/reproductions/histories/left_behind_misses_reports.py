"""A restore lacks acknowledged reports that old disks have, and `inspect --left-behind` passes every disk.
The restore is given the store and one disk, which has only a piece of compacted history.
With --control it is given every disk."""

import sys
import time

from group import need, verdict
from restore_rig import Restored, wait_for
from sources_rig import CONTROL, Group, say

old = Group([1] * 5).found()
session = old.enroll("van")
sent = [f"r{n}" for n in range(20)]
need(old.report("van", sent, patience=60), "ack")
old.must("compact")
if "split" in sys.argv:
    old.must("split", int(session[:4], 16))
    old.await_health()
if "split" not in sys.argv:
    need(old.report("van", ["last"], patience=60), "ack")
    sent.append("last")
old.with_archive("1day")
wait_for("backups", lambda: len(old.backups()) >= len(old.status()["shards"]))
time.sleep(2)
old.stop()
disks = range(1, 6) if CONTROL else [1] if "split" not in sys.argv else []
new = Restored(old, *(["--disk", *map(old.data, disks)] if disks else []))
print(new.said.stdout, new.said.stderr)
checks = [say(new, "inspect", "--left-behind", old.data(it)).returncode for it in range(1, 6)]
got = new.found().query("van", "--skip-lost")
verdict(
    got[0] != sent and not any(checks),
    f"checks exit {checks}; new group has {len(got[0])} of {len(sent)}: {got}",
)
