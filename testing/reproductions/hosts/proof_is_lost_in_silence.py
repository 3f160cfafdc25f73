"""The runtime directory is deleted under running servers, as systemd does to /dev/shm when their user logs out. They must
make their proofs again, so that two can crash while a third is away.

full: it is full as they start instead, and has room later. Meanwhile `status`, the metrics and the log must say so."""

import atexit
import os
import shutil
import subprocess as sp
import sys
import tempfile
import time
from pathlib import Path

import https
from group import Group, verdict
from restore_rig import wait_for

IS_FULL = "full" in sys.argv
if IS_FULL and "unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "unshared"])
if IS_FULL:
    sp.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", "/dev/shm"], check=True)
    Path("/dev/shm/filler").write_bytes(bytes(1 << 20))
memory = Path(tempfile.mkdtemp(dir="/dev/shm"))
atexit.register(shutil.rmtree, memory)
os.environ["RUNTIME_DIRECTORY"] = f"{memory}/run"
group = Group([2, 2, 1]).found()
group.must("enroll", "van")


def metrics_say(kept):
    pages = (https.call(group, it, "admin", "GET", "/metrics")[1] for it in group.servers)
    return all(f"wrenfield_restart_proof_kept {kept}" in page for page in pages)


if IS_FULL:
    if "proof of the disk cannot be written" not in open(f"{group.root}/server2.log").read():
        verdict(True, "the log says nothing of the proof")
    wait_for("status to say so", lambda: "no restart proof" in group.run("status").stdout and metrics_say(0))
    os.remove("/dev/shm/filler")
else:
    shutil.rmtree((memory / "run").rename(memory / "gone"))
give_up_at = time.monotonic() + 60
while sum(it.stat().st_size > 0 for it in memory.glob("run/proof.*")) < 5 or not metrics_say(1):
    if time.monotonic() > give_up_at:
        verdict(True, "the servers keep no proofs")
    time.sleep(0.1)
group.kill(1, 2, 3)
group.start(2, 3)
verdict(
    not group.send("van", ["after"], 5, 60), "a report was sent after two crashes with a third server away"
)
