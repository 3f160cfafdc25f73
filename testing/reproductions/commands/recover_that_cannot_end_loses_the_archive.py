"""A `recover` that cannot end prescribes an unsafe recovery, which must still read the archive's backups.

behind: three of a shard's replicas are lost, and the other two have missed a revocation and an erasure.
five: all five are lost, with a report that is only in the archive.
forgotten: the same, but an earlier `recover` has forgotten the archive, so `unsafe-recover` says what to do.
"""

import os
import re
import sys
import time

from group import verdict
from restore_rig import Fleet, wait_for


def run(*args, timeout=120):
    done = group.run(*args, timeout=timeout)
    print("$", *args, "->", done.returncode, f"\n{done.stdout}{done.stderr}", flush=True)
    return done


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
    group.start(4, 5)
    time.sleep(4)
    assert "unsafe-recover" in run("recover", 1, 2, 3, "--yes").stderr
    assert not run("unsafe-recover", "--yes").returncode
    group.with_archive()
    taken, read = group.report("van", ["b"], patience=15), group.query("car")
    verdict(taken or read[0], f"the revoked van is acknowledged: {taken}; the erased car gives {read}")
else:
    group = Fleet([1] * 10).found().with_archive()
    group.enroll("van", "s1")
    assert group.report("van", ["a"], patience=90)
    group.await_archived()
    lost = range(1, 6)
    if "forgotten" in sys.argv:
        group.must("recover", "--forget-archive")
        group.power_off(*lost)
        way_on = re.search(r"first run `wrenfield (.*?)`", run("unsafe-recover", *lost).stderr)[1]
        way_on = way_on.removesuffix(" URL").split()
        if way_on[0] == "recover":
            os.mkdir(mistake := f"{group.root}/empty")
            assert "never had its archive" in run(*way_on, mistake, "--yes").stderr
        run(*way_on, group.lake, "--yes")
    else:
        group.power_off(*lost)
        assert "unsafe-recover" in run("recover", *lost, "--yes").stderr
        run("unsafe-recover", "--yes", timeout=15)
    # The backups are from before the `recover`, so the shards wait to be told that no thief has forged them.
    run("unsafe-recover", *lost, "--yes", "--trust-earlier-backups")
    group.with_archive()
    for _ in range(15):
        if (read := group.query("van"))[0]:
            break
        time.sleep(2)
    verdict(read[0] != ["a"], f"the archived report gives {read}")
