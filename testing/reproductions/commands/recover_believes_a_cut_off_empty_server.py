"""A group is started on snapshots, and waits, since the archive has later backups. Server 1 has an empty disk and
cannot reach its peers, so it knows of no archive. `recover` must not open the group on its word.

With `control`, that server is number 5. With `roll`, `root roll` must leave the group for the restore to tell."""

import shutil
import sys

from group import verdict
from restore_rig import Fleet, wait_for
from rig import behind_proxies


def shows_the_sign():
    said = group.run("status", "--json", "--server", 2).stdout
    return "have logs, so nothing is served: shards 0, 1, 2, 3 and 4" in said


empty = 5 if "control" in sys.argv else 1
group = behind_proxies(Fleet([1] * 5)).found().with_archive("1day")
group.enroll("van"), group.enroll("car")
assert group.report("van", ["a"]) and group.report("car", ["secret"])
group.take_cold_copy(snapshot=True)
group.must("revoke", "van"), group.must("erase", "car", "--yes")
group.with_archive().await_backups()
group.return_to_cold_copy()
wait_for("the sign", shows_the_sign)
wait_for("the control group", lambda: "control group" not in str(group.status()["advice"]))
group.kill(empty)
shutil.rmtree(group.data(empty))
group.delay = lambda a, b: None if empty in (a, b) else 0
group.start(empty)
wait_for("the sign again", shows_the_sign)
wait_for("the empty server", lambda: group.run("status", "--server", empty).stdout)
if "roll" in sys.argv:
    done = group.run_from(group.dir, "root", "roll", f"{group.dir}/successor/root-1.key", timeout=60)
    verdict("waiting for `wrenfield restore`" not in done.stdout, f"`root roll` ended with {done.returncode}")
group.run_from(group.dir, "recover", timeout=60)
group.delay = lambda a, b: 0
taken, read = group.report("van", ["b"], patience=60), group.query("car")
group.show("afterwards")
verdict(taken or bool(read[0]), f"the revoked van is acknowledged: {taken}; the erased car gives {read}")
