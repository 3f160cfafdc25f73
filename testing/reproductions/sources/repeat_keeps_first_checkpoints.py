"""Bug 1701. A restore from disks that have a split fails near its end, and is repeated with copies from before that. The first
run's checkpoints of the children have a command's result, which must not outlast `erase --now`. The control has no first run."""

import glob
import os

from erasure_rig import files_with
from group import is_refused, need, verdict
from sources_rig import CONTROL, Group, say

group, result = Group([1] * 5).found(), "@@" + os.urandom(20).hex()
group.enroll("van")
need(group.report("van", ["one"], patience=120), "no ack")
group.must("credential", "issue", "sender", "dispatch")
group.must("command", "send", "van", "--payload", "where")
group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", f"cat >/dev/null; printf {result}")
group.take_cold_copy()
group.must("split", 0)
group.await_health()
group.stop()
if not CONTROL:
    os.makedirs(obstacle := f"{group.root}/restored/restored-sessions.json")  # So that it fails late.
    need(group.restore("--revoked", "/dev/null").returncode, "the first run did not fail")
    need(glob.glob(f"{group.root}/restored/servers/*/restored/*0000"), "it wrote no child's checkpoint")
    os.rmdir(obstacle)
group.must_restore("--revoked", "/dev/null", disks=[f"{group.root}/copy{it}" for it in range(1, 6)])
group.must("declare-wiped", 1, 2, 3, 4, 5)
is_stuck = is_refused(say(group, "erase", "van", "--now", "--yes", timeout=200), "yet to wipe")
found = files_with([result.encode()], f"{group.dir}/servers", *map(group.data, group.servers))
verdict(is_stuck or found, f"`erase --now` fails: {is_stuck}; the erased result is in {sorted(found)}")
