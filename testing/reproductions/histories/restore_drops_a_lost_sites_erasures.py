"""A site is added after a cold copy, and a van's 10 reports are archived there. The group moves to another store, and
the van is erased. The group then goes back to the copy, and so to the first store. The restore reads the erasure in the
second store's backups, and the reports must leave the first, as do those of a van of an older site.

again: the group stays with one store. It goes back to the copy, the van is erased, and it goes back once more. It then
moves to a store that still has the reports.
moved: likewise, but it goes back only once, so that today's servers make the erasure.
added: the site is then added again.
control: the van's home is an older site too."""

import sys

from erasure_rig import files_with, must_erase_now, secrets, send, until
from group import copy_live_store, verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place(times=2 if "again" in sys.argv else 1)

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("van", "s2" if "control" in sys.argv else "s6"), group.enroll("older", "s1")
sent, older = send(group, "van", secrets(10)), send(group, "older", secrets(10))
first, second = group.lake, f"{group.root}/second"


def count(reports):
    return sum(bool(files_with([it], group.lake)) for it in reports)


def erase():
    for name in ("van", "older"):
        print(must_erase_now(group, name, timeout=240), flush=True)
    assert not count(sent + older)
    group.await_backups()


def go_back():
    group.return_to_cold_copy()
    print(group.must("restore", "--in-place", "--yes", "--from", group.lake), flush=True)
    group.await_health()


def move():
    group.must("archive", "pause")
    copy_live_store(first, second)
    group.lake = second
    group.with_archive()


until(lambda: count(sent + older) == 20, 120, "the reports to be archived")
group.await_backups()
if "again" in sys.argv or "moved" in sys.argv:
    go_back()
    copy_live_store(first, second)
    erase()
    if "again" in sys.argv:
        go_back()
    move()
else:
    move()
    erase()
    go_back()
    group.lake = first
if "added" in sys.argv:
    group.start(6)
    group.must("add", "--resume", 6)
    group.await_health()
in_use = group.must("archive")
assert group.lake in in_use, in_use
until(lambda: not count(older), 120, "the older site's erasure to be repeated")
until(lambda: not count(sent), 60)
status = group.show("at the end")
verdict(
    count(sent) > 0,
    f"the store in use has {count(sent)} of the erased van's 10 reports, and the group is {status['condition']}",
)
