"""`root roll --stolen` waits at its question, and another admin revokes a reader meanwhile. The reader must stay revoked.
With `late`, the command is instead held up as it prints a line between its last survey and its order."""

import os
import pty
import shutil
import subprocess as sp
import sys
import termios
from pathlib import Path

from group import need, verdict
from https import call
from machines import Machines
from steps import until

g = Machines([1] * 5).found()
g.do("retain", "30days", "--yes")
desk = shutil.copytree(g.dir, f"{g.root}/desk", ignore=shutil.ignore_patterns("servers"))
g.do("credential", "issue", "reader", "stranger", dir=desk)
ours, its = pty.openpty()
command = g.command("root", "roll", f"{g.dir}/successor/root-1.key", "--stolen")
roll, said = sp.Popen(command, stdin=its, stdout=its, stderr=its), b""
while b"Type yes" not in said:
    said += os.read(ours, 4096)
    need(b"error:" not in said, said)
if is_late := "late" in sys.argv:
    termios.tcflow(its, termios.TCOOFF)
    os.write(ours, b"yes\n")
    is_printing = lambda: Path(f"/proc/{roll.pid}/syscall").read_text().split()[1:2] in (["0x1"], ["0x2"])
    need(until(is_printing, 120), "a line between its last survey and its order")
g.do("credential", "revoke", "analyst", dir=desk)
termios.tcflow(its, termios.TCOON) if is_late else os.write(ours, b"yes\n")
need(roll.wait(240) == 0, "the roll")
status = call(g, 1, "reader", "GET", "/v1/directory")[0]
need(status in (200, 403), status)
verdict(status == 200, f"the revoked reader's call gets {status}")
