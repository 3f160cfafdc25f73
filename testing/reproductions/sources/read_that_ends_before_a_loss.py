"""A van's reports are in turn kept and lost in a restore. A query by date must be answered if it lacks nothing, even though the
van's next report is lost, and refused if it ends in any of the losses.

--split: the shard splits after the first loss, so that is its parent's."""

import glob
import os
import sys
import time

from group import need, verdict
from sources_rig import Group

group = Group([1] * 5).found().with_archive()
group.enroll("van")
# A lost part's dates begin after the shard's last report before it, so each child needs some other van.
others = [f"other-{it}" for it in range(6)]
for name in others:
    group.enroll(name)


def objects():
    return set(glob.glob(f"{group.lake}/group-{group.id}/shard-*/*.parquet"))


def report(payload):
    """Returns a date that is clearly after it, and before the next."""
    need(group.report("van", [payload], patience=120), "no ack")
    time.sleep(2)
    return int(time.time() * 1000) - 1000


def keep(payload):
    date = report(payload)
    for name in others:
        need(group.report(name, ["kept"], patience=120), "no ack")
    group.await_archived()
    return date


after_the_first, kept = keep("first"), objects()
after_a_loss = report("lost")
group.await_archived()
lost = objects() - kept
if "--split" in sys.argv:
    group.must("split", 0)
after_the_second = keep("second")
after_the_third = keep("third")
group.with_archive("1day")
after_both_losses = report("lost too")
group.must("revoke", "van")  # It waits for a backup, which counts that report.
group.stop()
for it in lost:
    os.remove(it)
group.must_restore(disks=[])

faults = []
for dates, wanted in [
    (["--until", after_the_first], ["first"]),
    (["--since", after_the_first - 100, "--until", after_the_first], []),
    (["--since", after_the_second, "--until", after_the_third], ["third"]),
    (["--until", after_a_loss], None),
    (["--since", after_the_first, "--until", after_a_loss], None),
    (["--until", after_the_third], None),
    (["--since", after_the_second, "--until", after_both_losses], None),
]:
    left, error = group.query("van", *dates)
    need(not error or "abandoned" in error, error)
    if (None if error else left) != wanted:
        faults.append(f"{dates} gives {left}, and not {wanted}, and says: {error}")
verdict(faults, "; ".join(faults) or "only the queries that end in or after a loss are refused")
