"""Running servers are copied, `shards/` before `log/`, and the shard flushes in between. A restore must name those
copies, keep the revocation that their logs have, and give no short answer for the dates that it lacks.
With `reports`, it must also keep the reports that those logs have.

Control: the flush comes before the copy."""

import shutil
import sys
import time

from group import noise, verdict
from sources_rig import CONTROL, Group, is_acknowledged, tracker

group = Group([1] * 5).found()
for name in "van", "stolen", "stolen-later", "other":
    group.enroll(name)
sent = noise(40, 100)
group.report("van", sent[:20]) or sys.exit("set-up failed: no ack")
group.must("compact")
since = int(time.time() * 1000)
group.report("van", sent[20:]) or sys.exit("set-up failed: no ack")
group.must("revoke", "stolen")
CONTROL and group.must("compact")
group.await_caught_up()
time.sleep(2)

copies = {it: f"{group.root}/copy{it}" for it in group.servers}
for server, copy in copies.items():
    group.copy_disk(server, copy, without=["log", "*.partial"])
CONTROL or group.must("compact")  # It stands for any flush.
time.sleep(2)
group.report("van", ["after-the-gap"]) or sys.exit("set-up failed: no ack")
group.must("revoke", "stolen-later")
group.await_caught_up()
time.sleep(2)
group.stop()
for server, copy in copies.items():
    shutil.copytree(f"{group.data(server)}/log", f"{copy}/log")

done = group.must_restore("--revoked", "/dev/null", disks=list(copies.values()))
faults = [f"{it} is misjudged" for it in copies.values() if (it in done.stderr) == CONTROL]
left, error = group.query("van", "--since", since)
if "--skip-lost" not in (error or "") and left[-20:] != sent[20:]:
    faults.append(f"a query by date gives {len(left)} of 20 reports, and names no loss")
if "reports" in sys.argv and "after-the-gap" not in group.query("van", "--skip-lost")[0]:
    faults.append("a report that every log has is lost")
if is_acknowledged(group, tracker(group, "stolen-later")):
    faults.append("a van is acknowledged though every log has its revocation")
group.report("other", ["later"]) or sys.exit("set-up failed: the new group does not serve")
verdict(faults, "; ".join(faults) or "the copies are named, and their revocation is kept")
