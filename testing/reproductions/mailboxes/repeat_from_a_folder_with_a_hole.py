"""A restore loses a command and its cancel. It is repeated from two folders that lack it, though each has sent others.
Both must refuse, and the folder that has it must go on sending new keys.

standby   It first sent after that command, but before the restore.
put-back  It comes from a backup that was made before that command (bug 3131)."""

import shutil
import subprocess as sp
from pathlib import Path

from group import is_refused, need, verdict
from sources_rig import Group
from steps import say

group = Group([1] * 5).found()
first, standby, backup, put_back = (Path(group.root, it) for it in ("first", "standby", "backup", "put-back"))


def command(verb, key, folder):
    payload = ["--payload", f"{key} "] * (verb == "send")
    return say(group, "command", verb, "van", "--key", key, *payload, "--credentials", folder)


def receive():
    done, server = Path(group.root, "done"), group.addresses(1)[0]
    group.must("receive", "van", "--to", server, "--exec", f"tee -a {done}", "--patience", 60)
    return done.read_text().split()


group.must("credential", "issue", "sender", "dispatch", "--out", first)
group.must("enroll", "van")
shutil.copytree(first, standby)
command("send", "early", first).check_returncode()
receive()
need(group.send("van", ["hello"], 1, patience=90), "an ack")  # A loss may begin at the shard's last report.
shutil.copytree(first, backup)
group.take_cold_copy()
command("send", "unlock", first).check_returncode()
command("cancel", "unlock", first).check_returncode()
command("send", "lost", standby).check_returncode()
group.stop()
group.must_restore("--revoked", "/dev/null", disks=[f"{group.root}/copy{it}" for it in range(1, 6)])
shutil.copytree(backup, put_back)
for folder in first, standby, put_back:
    shutil.copy(f"{group.dir}/admin/group.id", folder)

folders = [standby, put_back]
if sp.check_output(["stat", "--format=%W", put_back / "sent"]).strip() == b"0":
    print("not trying", folders.pop().name, "since this file system does not say when a file was made")
took_it = [it.name for it in folders if not is_refused(command("send", "unlock", it), "give --new")]
command("send", "honk", first).check_returncode()
done = receive()
verdict(took_it or done != ["early", "honk"], f"it was taken for new by {took_it}, and the van did {done}")
