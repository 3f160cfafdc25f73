"""Two names with one hash are enrolled offline, so the second gets a later choice of id. An admin who lacks that ledger
blocks the second. If that succeeds, it must save nothing more. With `connected` it has already reported."""

import shutil
import sys

from group import Group, is_refused, verdict

first, second = "van-4275327", "van-20624869"
group = Group([1] * 5).found()
away = shutil.copytree(group.dir, f"{group.root}/away")
for name in first, second:
    group.must("enroll", name, "--api", f"{group.net}.200:1")
if "connected" in sys.argv:
    assert group.send(second, ["before"], via=1, patience=90)
own, group.dir = group.dir, away
done = group.run("revoke", second, "--unregistered")
if is_refused(done, "only a hash says"):
    assert "connected" in sys.argv
    group.must("revoke", done.stderr.split("session ")[1][:16])
group.dir = own
sent = group.run("send", second, "--to", group.addresses(1)[0], "--patience", 90, input="after\n")
verdict(not is_refused(sent, "revoked"), f"`revoke` exits {done.returncode}, and `send` {sent.returncode}")
