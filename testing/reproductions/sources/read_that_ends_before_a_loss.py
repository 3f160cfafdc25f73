"""A van's next report after a span of dates is lost in a restore. A query of that span lacks nothing, and must be answered."""

import time

from group import need, verdict
from sources_rig import Group

group = Group([1] * 5).found().with_archive()
for name in "van", "other":
    group.enroll(name)
need(group.report("van", ["archived"], patience=120), "no ack")
until = int(time.time() * 1000) + 1000
group.await_archived()
time.sleep(2)
# A lost part's dates begin after the shard's last report before it.
need(group.report("other", ["archived"], patience=120), "no ack")
group.await_archived()
group.with_archive("1day")
need(group.report("van", ["lost"], patience=120), "no ack")
group.must("revoke", "other")  # It waits for a backup, which counts that report.
group.must_restore(disks=[])
left, error = group.query("van", "--until", until)
need(not error or "abandoned" in error, error)
verdict(error or left != ["archived"], f"the query gives {left}, and says: {error}")
