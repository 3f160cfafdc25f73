"""A site is added after a cold copy, and a van's 10 reports are archived there. The group goes back to the copy.
`erase` must take them out of the store, and leave those of another van. With `split`, the root that looks after
that site's folder has closed. With `control`, the site is added again first."""

import sys

from erasure_rig import files_with, secrets, send, until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("van", "s6"), group.enroll("other", "s6")
sent, others = send(group, "van", secrets(10)), send(group, "other", secrets(10))


def count(reports):
    return sum(bool(files_with([it], group.lake)) for it in reports)


until(lambda: count(sent + others) == 20, 120, "the reports to be archived")
group.await_backups()

group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
if "control" in sys.argv:
    group.start(6)
    group.must("add", "--resume", 6)
group.await_health()
if "split" in sys.argv:
    group.must("split", 0)
done = group.run("erase", "van", "--yes", "--now", timeout=240)
print("erase:", done.returncode, done.stdout, done.stderr)
left, kept = count(sent), count(others)
verdict(
    bool(done.returncode or left) or kept < 10,
    f"`erase --now` exits {done.returncode}, and the store has {left} of its reports, and {kept} of the other's 10",
)
