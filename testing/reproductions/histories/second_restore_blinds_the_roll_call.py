"""The old group is frozen. While `restore` waits at its question, another is run without --yes, only to see its table.
The old group then wakes and acknowledges a report. The first restore must fail. With --control there is no second run."""

import os
import pty
import signal
import subprocess as sp
import time

from group import BINARY, need, verdict
from restore_rig import Fleet
from steps import CONTROL

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
need(old.report("van", ["first"]), "ack")
old.await_archived()
for it in old.servers.values():
    it.send_signal(signal.SIGSTOP)
command = lambda to: [
    BINARY,
    "--dir",
    f"{old.root}/{to}",
    "restore",
    "--old-dir",
    old.dir,
    "--from",
    old.lake,
]
ours, theirs = pty.openpty()
restore, said = sp.Popen(command("new"), stdin=theirs, stdout=theirs, stderr=theirs), b""
while b"would lack" not in said:
    said += os.read(ours, 9999)
if not CONTROL:
    need(
        "--yes" in sp.run(command("look"), input="", capture_output=True, text=True).stderr,
        "the second's question",
    )
for it in old.servers.values():
    it.send_signal(signal.SIGCONT)
need(old.report("van", ["lost"], patience=60), "ack")
time.sleep(3)
os.write(ours, b"yes\n")
code = restore.wait(100)
print((said + os.read(ours, 9999)).decode()[:1500])
verdict(
    code == 0,
    f"restore exited {code}; the old group acknowledges after that: {old.report('van', ['lost too'], patience=5)}",
)
