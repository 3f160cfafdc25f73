"""A site is added after a cold copy, and a van's 10 reports are archived there. The group goes back to the copy.
`erase --now` must take them out of the store, or say that the site must be added again.
With `control`, the site is added again first."""

import sys

from erasure_rig import files_with, secrets, send, until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("van", "s6")
sent = send(group, "van", secrets(10))
until(lambda: files_with(sent, group.lake), 120, "the reports to be archived")
group.await_backups()

group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
if "control" in sys.argv:
    group.start(6)
    group.must("add", "--resume", 6)
group.await_health()
done = group.run("erase", "van", "--yes", "--now")
print("erase:", done.returncode, done.stdout, done.stderr)
stored = files_with(sent, group.lake)
names_the_way_on = done.returncode and "site" in done.stderr
verdict(
    bool(stored) and not names_the_way_on,
    f"`erase --now` exits {done.returncode}, and the store has {stored}",
)
