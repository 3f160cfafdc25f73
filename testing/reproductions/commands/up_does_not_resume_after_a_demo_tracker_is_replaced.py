"""A newcomer tries `wrenfield enroll demo-1 --replace` under `wrenfield up`, and then presses Ctrl-C. `up` says that the
next `up` resumes the group, but every later one exits 1: "cannot enrol the demo vehicles".

With --control no tracker is replaced.
"""

import signal
import subprocess as sp
import sys
import tempfile

from group import BINARY, verdict


def up(folder, then=lambda: None):
    """Whether it became ready."""
    with sp.Popen([BINARY, "--dir", folder, "up", "--vehicles", "5"], stdout=sp.PIPE, text=True) as process:
        try:
            if is_ready := any(line.startswith("ready") for line in process.stdout):
                then()
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()
    return is_ready


with tempfile.TemporaryDirectory() as root:
    folder = f"{root}/group"
    command = ["vehicle", "demo-1"] if "--control" in sys.argv else ["enroll", "demo-1", "--replace"]
    if not up(folder, lambda: sp.run([BINARY, "--dir", folder, *command])):
        sys.exit("set-up failed: the first `up`")
    resumed = up(folder)
verdict(
    not resumed, f"after `{' '.join(command)}`, the next `up` {'resumed' if resumed else 'did not resume'}"
)
