"""A server is out of service, and may open one more file at each try to rejoin. It must not exit at any of them.

start: it is started with far too low a limit, and must say how to raise that."""

import os
import resource
import subprocess as sp
import sys

from group import BINARY, Group, need, verdict
from restore_rig import wait_for

FILES = resource.RLIMIT_NOFILE
group = Group([1] * 5)
if "start" in sys.argv:
    said = sp.run(
        [BINARY, "server", "--config", group.config(1)],
        capture_output=True,
        text=True,
        timeout=60,
        preexec_fn=lambda: resource.setrlimit(FILES, (10, 10)),
    ).stderr
    verdict("LimitNOFILE" not in said, f"the server says {said!r}")

server, most = group.found().servers[1], resource.getrlimit(FILES)[1]


def progress():
    log = open(f"{group.root}/server1.log").read()
    return log.count("out of service"), log.count("health changed"), server.poll()


# It cannot save the next directory.
resource.prlimit(server.pid, FILES, (20, most))
group.run("autosplit", "off", "--server", 2, timeout=20)
wait_for("it to step out", lambda: progress()[0])
# It tries only once it can open a file and its folder.
held = len(os.listdir(f"/proc/{server.pid}/fd"))
for limit in range(held + 2, 100):
    before = progress()
    resource.prlimit(server.pid, FILES, (limit, most))
    wait_for("another try", lambda before=before: progress() != before or server.poll() is not None)
    if server.poll() is not None:
        verdict(True, f"with a limit of {limit} open files, the server exited")
    if progress()[1] > before[1]:
        break
log = open(f"{group.root}/server1.log").read()
need("the operating system failed us" in log, "a try that opened its storage, and could not listen too")
resource.prlimit(server.pid, FILES, (most, most))
wait_for("health", lambda: group.status().get("condition") == "healthy")
verdict(False, f"the server lived through every limit up to {limit}, and rejoined")
