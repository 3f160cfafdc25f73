"""A tracker pipes its fixes into one long `send`. Its disk then fills up with other files.
The outbox still has room in the part of its file that is in use, so each fix must be saved."""

import contextlib
import os
import shutil
import subprocess as sp
import sys

from group import Group, cannot_tell, verdict, wait_for

if "IN_NAMESPACE" not in os.environ:
    if sp.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        cannot_tell("it needs mount namespaces")
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )

group = Group([1] * 5).found()
group.must("enroll", "van")
os.mkdir(disk := f"{group.root}/van")
sp.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk], check=True)
shutil.copy(f"{group.dir}/vehicles/van/credentials.json", disk)
command = group.command(
    "send", "--credentials", f"{disk}/credentials.json", "--to", group.addresses(1)[0], "--patience", 90
)
sender = sp.Popen(command, stdin=sp.PIPE, stderr=sp.PIPE, bufsize=0)


def count():
    return len(group.run("query", "van").stdout.split())


sender.stdin.write(b"".join(b"fix-%d\n" % n for n in range(40)))
wait_for("the first fixes", lambda: count() == 40)
sp.run(["dd", "if=/dev/zero", f"of={disk}/logs", "bs=4k"], capture_output=True)
for n in range(40, 100):
    with contextlib.suppress(BrokenPipeError):
        sender.stdin.write(b"fix-%d\n" % n)
sender.stdin.close()
said, status = sender.stderr.read().decode(), sender.wait()
sp.run(["umount", disk], check=True)
verdict(count() != 100, f"{count()} of 100 fixes are saved, and `send` exits {status}: {said}")
