"""A site is added after a cold copy, and a van's 10 reports are archived there. The group goes back to the copy, the van
is erased, and the site is added again. Then the group sets a store that still has those reports, and they must leave it.

unset: the copy is from before any archive was set. `erase` may refuse, and must then work once the site is back.
moved: the erasure has searched one store, and the group moves to another.
moved late: the first root's backup is in neither store until the new one has been swept, with `--after 1day`."""

import contextlib
import os
import shutil
import sys
import time

from erasure_rig import files_with, secrets, send, until
from group import copy_live_store, verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

is_moved, is_late = "moved" in sys.argv, "late" in sys.argv
group = Fleet([1] * 5).found()
if is_moved:
    group.with_archive()
group.take_cold_copy()
if not is_moved:
    group.with_archive()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("van", "s6"), group.enroll("other", "s6")
sent, others = send(group, "van", secrets(10)), send(group, "other", secrets(10))


def count(reports):
    return sum(bool(files_with([it], group.lake)) for it in reports)


def erase():
    return group.run("erase", "van", "--yes", "--now", timeout=240)


def block_the_first_roots_backups(store):
    """Puts a file where they go. One may be on its way."""
    path = f"{store}/group-{group.id}/backups/0"
    shutil.rmtree(path, ignore_errors=True)
    with contextlib.suppress(IsADirectoryError), open(path, "w"):
        return path


until(lambda: count(sent + others) == 20, 120, "the reports to be archived")
group.await_backups()
group.return_to_cold_copy()
second = f"{group.root}/second"
group.must("restore", "--in-place", "--yes", "--from", group.lake)
group.await_health()
if is_moved:
    copy_live_store(group.lake, second)
done = erase()
print("erase:", done.returncode, done.stdout, done.stderr)
if is_late:
    until(lambda: block_the_first_roots_backups(group.lake), 60, "a store without that backup")
group.start(6)
group.must("add", "--resume", 6)
if not is_late:
    group.await_health()
if not is_moved and "add the site again" in done.stderr:
    done = erase()
if is_moved:
    group.must("archive", "pause")
    if is_late:
        shutil.rmtree(f"{second}/group-{group.id}/backups/0")
    copy_live_store(group.lake, second)
    group.lake = second
assert count(sent) == 10
if is_late:
    backups = block_the_first_roots_backups(second)
    group.with_archive("1day")
    time.sleep(20)
    group.show("without that backup")
    os.remove(backups)
    until(lambda: os.path.isdir(backups), 400, "the first root's backup")
else:
    group.with_archive()
until(lambda: not count(sent), 120)
left, kept = count(sent), count(others)
verdict(
    bool(done.returncode or left) or kept < 10,
    f"`erase --now` exited {done.returncode}, and the store in use has {left} of its reports, and {kept} of the other's 10",
)
