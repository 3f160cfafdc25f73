"""A van stores a command that was sent after the last copy of the disks. The group is restored from that copy.

cancel   The sender repeats the send under its key, and cancels it. If that exits 0, the van must not carry it out.
result   The van finishes it. Its result must be saved, or the feed must say that one is missed.

With --control the restore is from the last disks."""

import shutil
import sys
from pathlib import Path

from group import need, verdict
from sources_rig import Group
from steps import CONTROL, say

group = Group([1] * 5).found()
send = "command", "send", "van", "--key", "17", "--payload", "unlock"


def receive(how):
    server = group.addresses(min(group.servers))[0]
    return group.run("receive", "van", "--to", server, "--exec", how, "--patience", 60)


group.must("credential", "issue", "sender", "dispatch")
group.enroll("van")
need(group.report("van", ["a"]), "acks")
group.take_cold_copy()
group.must(*send)
receive("false")
group.stop()
copies = [f"{group.root}/copy{it}" for it in range(1, 6)]
group.must_restore("--revoked", "/dev/null", disks=None if CONTROL else copies)
shutil.copytree(f"{group.former}/group/credentials", f"{group.dir}/credentials", dirs_exist_ok=True)
shutil.copy(f"{group.dir}/admin/group.id", f"{group.dir}/credentials/dispatch.sender")
if "cancel" in sys.argv:
    say(group, *send)
    cancel = say(group, "command", "cancel", "van", "--key", "17")
done = Path(group.root, "done")
receive(f"tee {done}").check_returncode()
if "cancel" in sys.argv:
    verdict(
        not cancel.returncode and done.exists(), f"cancel exited {cancel.returncode}; done: {done.exists()}"
    )
feed = say(group, "command", "feed")
has_result = '"done"' in feed.stdout
verdict(
    not feed.returncode and not has_result,
    f"the feed exited {feed.returncode}; it has the result: {has_result}",
)
