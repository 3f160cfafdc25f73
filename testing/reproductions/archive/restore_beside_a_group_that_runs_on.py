"""The old group runs on while `restore` copies its objects, as it does in every rehearsal. Meanwhile it purges those
objects, or archives the reports that were in its tails. Either way the store has every report, so the new group must.

restore_beside_a_group_that_runs_on.py purges|archives"""

import atexit
import subprocess as sp
import sys
import threading

from group import need, verdict, wait_for
from stores_rig import Bucket, Fleet, Restored
from tails_rig import await_tails, with_quick_tails

bucket, group = Bucket(), with_quick_tails(Fleet()).found()
session, _ = group.enroll("van"), group.enroll("erased")
reports = [f"report-{n}" for n in range(60)]


def archive_after(age: str) -> None:
    group.must("archive", "set", bucket.url, "--after", age, "--unprotected", "--yes")


def run_on(method: str, key: str, _: object) -> None:
    """Holds up the first copy."""
    if method != "COPY" or not key.endswith(".parquet") or not is_first.acquire(blocking=False):
        return
    if sys.argv[1] == "purges":
        # It cannot end while the new group's folder is there.
        erasing = sp.Popen(group.command("erase", "erased", "--now", "--yes"), stdout=sp.DEVNULL)
        atexit.register(erasing.kill)
        wait_for("the purge", lambda: not set(objects) & set(bucket.objects))
    else:
        archive_after("1s")
        group.await_archived()
        wait_for("the tails to go", lambda: not bucket.names("/tails/"))
    has_run_on.set()


need(group.report("van", reports[:20]) and group.report("erased", ["secret"]), "no ack")
archive_after("1s")
group.await_archived()
archive_after("1day")
need(group.report("van", reports[20:]), "no ack")
await_tails(group)
objects, is_first, has_run_on = bucket.names(), threading.Lock(), threading.Event()
bucket.hook = run_on

new = Restored(group, bucket.url, options=("--yes", "--unprotected", "--rehearse"))
print(new.said.stderr, new.said.stdout)
need(has_run_on.is_set(), "the old group did not run on in time")
# The new group's own purge waits for this.
group.kill(*group.servers)
for name in bucket.names(f"group-{group.id}/"):
    bucket.objects.pop(name, None)
found, error = new.found().query(session)
cries_wolf = "would be lost too" in new.said.stderr
verdict(
    found != reports or error or cries_wolf,
    f"{len(found)} of {len(reports)} reports were restored. {error or ''}",
)
