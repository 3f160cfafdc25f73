"""A group goes back to snapshots, and has yet to find out, since its store is away. With `two`, only two of its servers
have started. A cure must change nothing unless the operator agrees, so that `restore --disk` works, and repeats
the revocation that only the archive knows of."""

import os
import sys

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
group.enroll("van"), group.enroll("car")
group.take_cold_copy(snapshot=True)
assert group.report("van", ["a"], patience=60)
group.must("revoke", "car")
group.await_archived()
late = [3, 4, 5] if "two" in sys.argv else []
start = group.start
group.start = lambda *servers: start(*(it for it in servers if it not in late))
if not late:
    os.rename(group.lake, f"{group.lake}.away")
group.return_to_cold_copy()
cures = [["recover", "--forget-archive"], ["recover", "--archive", group.lake], ["recover"]]
for cure in ([] if late else cures) + [["rekey", "--fresh"]]:
    done = group.run_from(group.dir, *cure, timeout=90)
    if "nothing was changed" not in done.stderr:
        verdict(True, f"`{' '.join(cure)}` ended with {done.returncode}; the van has {group.query('van')}")
group.start = start
start(*late)
if not late:
    os.rename(f"{group.lake}.away", group.lake)
wait_for("the advice", lambda: "later backups" in str(group.status().get("advice")))
group.must_restore()
assert group.report("van", ["b"], patience=90)
is_taken = group.report("car", ["c"], patience=5)
verdict(is_taken, f"each cure asked, and after the restore the revoked car is acknowledged: {is_taken}")
