"""`recover` is run while an unsafe recovery is still waiting to read the backups. It must keep the archive.

five: a shard has lost all five replicas, and waits for --trust-earlier-backups after a first `recover`.
behind: three are lost, the other two have missed a revocation and an erasure, and the store is down a while.
With `control`, that `recover` is left out.
"""

import os
import shutil
import sys
import time

from group import verdict
from restore_rig import Fleet, wait_for


def run(*args, timeout=90):
    done = group.run(*args, timeout=timeout)
    print("$", *args, "->", done.returncode, f"\n{done.stdout}{done.stderr}", flush=True)
    return done


def recover_meanwhile():
    group.show("waiting")
    if "control" not in sys.argv:
        run("recover", "--yes", timeout=30)


if "behind" in sys.argv:
    group = Fleet([1] * 8).found().with_archive()
    group.enroll("van"), group.enroll("car")
    assert group.report("van", ["a"]) and group.report("car", ["secret"])
    time.sleep(5)
    group.kill(4, 5)
    group.must("revoke", "van"), group.must("erase", "car", "--yes")
    for _ in range(2):
        seen = group.backups()[0]
        wait_for("a backup", lambda seen=seen: group.backups()[0] - seen)
    group.power_off(1, 2, 3)
    os.rename(group.lake, f"{group.lake}.away")
    group.start(4, 5)
    time.sleep(4)
    run("unsafe-recover", 1, 2, 3, "--yes", timeout=15)
    recover_meanwhile()
    # A write that was under way has landed below the mount point, where mounting hides it.
    shutil.rmtree(group.lake, ignore_errors=True)
    os.rename(f"{group.lake}.away", group.lake)
    run("unsafe-recover", 1, 2, 3, "--yes")
    group.with_archive()
    taken, read = group.report("van", ["b"], patience=15), group.query("car")
    verdict(taken or read[0], f"the revoked van is acknowledged: {taken}; the erased car gives {read}")
else:
    group = Fleet([1] * 10).found().with_archive()
    group.enroll("van", "s1")
    assert group.report("van", ["a"], patience=90)
    group.await_archived()
    lost = range(1, 6)
    group.power_off(*lost)
    assert "unsafe-recover" in run("recover", *lost, "--yes").stderr
    run("unsafe-recover", "--yes", timeout=15)
    recover_meanwhile()
    run("unsafe-recover", *lost, "--yes", "--trust-earlier-backups")
    group.with_archive()
    for _ in range(15):
        if (read := group.query("van"))[0]:
            break
        time.sleep(2)
    verdict(read[0] != ["a"], f"the archived report gives {read}")
