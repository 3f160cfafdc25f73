"""`feed --exec` is killed while its command's pipe is full. The command then sees an ordinary end of its input, so
what it has been given must be whole lines."""

import os
import subprocess as sp
import sys

from group import noise, verdict
from restore_rig import Fleet, wait_for

COMMAND = """
import fcntl, os, sys, termios, time
root, deadline = sys.argv[1], time.monotonic() + 120
waiting = lambda: int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder)
while waiting() < 30_000 and time.monotonic() < deadline:
    time.sleep(0.05)
open(f"{root}/full", "w")
while not os.path.exists(f"{root}/killed") and time.monotonic() < deadline:
    time.sleep(0.05)
open(f"{root}/draft", "wb").write(sys.stdin.buffer.read())
os.rename(f"{root}/draft", f"{root}/given")
"""

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", noise(200), patience=120)
open(f"{group.root}/command.py", "w").write(COMMAND)
feed = sp.Popen(group.command("feed", "--exec", f"{sys.executable} {group.root}/command.py {group.root}"))
wait_for("a full pipe", lambda: os.path.exists(f"{group.root}/full"), 150)
feed.kill(), feed.wait()
open(f"{group.root}/killed", "w")
wait_for("the command", lambda: os.path.exists(f"{group.root}/given"))
given = open(f"{group.root}/given", "rb").read()
verdict(not given.endswith(b"}\n"), f"the command was given {len(given)} bytes, which end with {given[-20:]}")
