"""Whatever reads the log of server 1 stops, and the pipe fills. The server must go on, and count the lines that it drops.

goes: the reader closes the pipe instead."""

import contextlib
import os
import re
import subprocess as sp
import sys

import https
from group import BINARY, Group, verdict

group = Group([2, 2, 1])
reader, pipe = os.pipe()
group.start(2, 3, 4, 5)
group.servers[1] = sp.Popen([BINARY, "server", "--config", group.config(1)], stderr=pipe)
group.must("bootstrap")
group.await_health()
group.must("enroll", "van")
group.must("enroll", "stolen")
if "goes" in sys.argv:
    os.close(reader)
else:
    filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b"\n")
revoked = group.run("revoke", "stolen", "--server", 1)
if revoked.returncode or not group.send("van", ["report"], 1) or https.dead(group):
    verdict(True, f"server 1 has stopped working: {revoked.stderr}")
if "goes" in sys.argv:
    verdict(False, "server 1 works with nobody to read its log")

enroller = f"{group.root}/depot"
group.must("credential", "issue", "enroller", "depot", "--out", enroller)
link = https.connect(group, 1, enroller, timeout=60)
# The id of a van of that name, in a shard that does not exist.
vans = [{"name": "van", "session": "ffff970b1897af0a", "public_key": "11" * 32}]
for _ in range(8300):  # Each is logged, and refused.
    https.call(group, 1, enroller, "POST", "/v1/vehicles", vans, connection=link)
metrics = https.call(group, 1, "admin", "GET", "/metrics")[1]
if not re.search(r"(?m)^wrenfield_stderr_lines_dropped_total [1-9]", metrics):
    verdict(True, "the metrics count no dropped line")
group.servers[1].terminate()
verdict(
    False, f"server 1 worked, counted its dropped lines, and on SIGTERM exited {group.servers[1].wait(60)}"
)
