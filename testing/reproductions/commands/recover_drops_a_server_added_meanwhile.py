"""`recover` waits at its question, and another operator adds a server meanwhile. That server must not be dropped.
With `released`, the servers run 0.3.0, which checks nothing. With `despite`, the operator has said that a thief adds servers."""

import os
import pty
import shutil
import subprocess as sp
import sys

from group import BINARY, need, verdict
from machines import Machines
from previous_release import previous

g = Machines([1] * 5, binary=previous(release="0.3.0") if "released" in sys.argv else BINARY).found()
g.installed, g.binary = dict.fromkeys(range(1, 7), g.binary), BINARY
own, desk = g.dir, shutil.copytree(g.dir, f"{g.root}/desk", ignore=shutil.ignore_patterns("servers"))
options = ["--despite-additions"] * ("despite" in sys.argv)
ours, its = pty.openpty()
# It asks whether 99 was mistyped.
recover, said = sp.Popen(g.command("recover", 99, *options), stdin=its, stdout=its, stderr=sp.STDOUT), b""
os.close(its)
while b"Type yes" not in said:
    said += os.read(ours, 4096)
    need(b"error:" not in said, said)
g.dir = desk
g.add("s1")
g.await_health()
g.dir = own
os.write(ours, b"yes\n")
code = recover.wait(240)
print(said := os.read(ours, 4096).decode())
if options:
    verdict(code != 0, f"`recover` exited {code}")
if code:
    need("server 6 has been added" in said, said)
    g.do("recover", 99, "--yes", "--plan", f"{desk}/authority/plan.toml", timeout=240)
g.await_health()
servers = [it["id"] for it in g.status()["servers"]]
verdict(6 not in servers, f"`recover` exited {code}, and the group has servers {servers}")
