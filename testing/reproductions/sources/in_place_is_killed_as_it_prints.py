"""`restore --in-place` has founded the new group, and is killed while its output is blocked. Its repeat must finish the restore.

Nor may the repeat of one that was killed after it had moved its files put any of those aside (bug 1941)."""

import contextlib
import os
import subprocess as sp
from pathlib import Path

from group import need, verdict
from restore_rig import wait_for
from sources_rig import Group, say

group = Group([1] * 5).found()
group.enroll("van")
need(group.report("van", ["one"], patience=90), "an ack")
group.stop()
disks = [Path(group.data(it)).rename(f"{group.root}/old{it}") for it in range(1, 6)]
os.mkdir(store := f"{group.root}/store")
restore = "restore", "--in-place", "--disk", *disks, "--to", store, "--revoked", os.devnull, "--yes"

_, output = os.pipe()
os.set_blocking(output, False)
with contextlib.suppress(BlockingIOError):
    while True:
        os.write(output, bytes(4096))
os.set_blocking(output, True)
first = sp.Popen(group.command(*restore), stdout=output)
try:
    wait_for("the founding", lambda: list(Path(group.dir, "authority").glob("restored-*")))
    # Nothing shows when it has begun to print, and its repeat must work either way.
    with contextlib.suppress(sp.TimeoutExpired):
        first.wait(3)
finally:
    first.kill()
need(first.wait() < 0, "the first run ended by itself")

if say(group, *restore).returncode:
    verdict(True, "the repeat is refused")
os.mkdir(f"{group.dir}/restore-founded")
if say(group, *restore).returncode or not os.path.exists(f"{group.dir}/revocations.json"):
    verdict(True, "a late repeat leaves no revocations.json")
group.renumbered = 5
for it in range(1, 6):
    group.tune(it)
left = group.found().query("van", "--skip-lost")
verdict(left != (["one"], 0), f"the restored van has {left}")
