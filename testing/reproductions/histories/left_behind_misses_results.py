"""An old group that runs on without its store confirms a command's result (or, with `erasure`, erases a van that has only a result).
`inspect --left-behind` passes every disk. With --control that happens before the last backup."""

import os
import sys

from group import verdict
from restore_rig import Restored
from sources_rig import CONTROL, Group, say

old = Group([1] * 5).found().with_archive()
old.enroll("van")
old.must("credential", "issue", "sender", "dispatch")


def result():
    old.must("command", "send", "van", "--payload", "where?")
    old.must("receive", "van", "--to", old.addresses(1)[0], "--exec", "cat >/dev/null; printf SECRETPLACE")


erase = lambda: say(old, "erase", "van", "--yes", timeout=40)
steps = [result, erase] if "erasure" in sys.argv else [result]
for step in steps if CONTROL else steps[:-1]:
    step()
old.await_backups()
os.rename(old.lake, f"{old.root}/elsewhere")
old.lake = f"{old.root}/elsewhere"
if not CONTROL:
    steps[-1]()
has = lambda g: any(
    it in say(g, "command", "status", "van", "--json").stdout for it in ("SECRETPLACE", "U0VDUkVUUExBQ0")
)
had = has(old)
old.stop()
new = Restored(old).found()
checks = [say(new, "inspect", "--left-behind", old.data(it)).returncode for it in range(1, 6)]
verdict(
    had != (now := has(new)) and not any(checks),
    f"checks exit {checks}; old group had the result: {had}; new: {now}",
)
