"""A yes from `safe-to wipe` must outlast a passing disk error of that server (bug 135). Here the server's process is
the one that first started on its disk. With `control`, it has been restarted since."""

import sys
import time

import rig
from group import is_refused, verdict

rig.SHIM = rig.SHIM.replace("#include <time.h>", "#include <time.h>\n#include <errno.h>").replace(
    "usleep(50000);\n", 'usleep(50000);\n    if (dial("errors", text)) { errno = EIO; return -1; }\n'
)
group = rig.Rig([2, 2, 1], shim=True).found()
if "control" in sys.argv:
    group.kill(1), group.start(1), group.await_health()
group.must("safe-to", "wipe", 1, "--wait", "--timeout", "100s")
group.dial("errors", 1, 1)
time.sleep(4)
group.dial("errors", "", 1)
group.await_health()
second = group.run("safe-to", "wipe", 2, "--wait", "--timeout", "15s")
verdict(
    not is_refused(second, "has reserved server 1"),
    f"with server 1 still to be wiped, server 2 is told: {second.stdout.strip()}",
)
