"""The cold copy is from before any archive was set, and before a van's site was added. The van is erased, and the group
goes back to the copy. No root can take that erasure, so `restore` says what to do, and that must destroy the reports.

added: the site is added again before the archive is set."""

import re
import subprocess as sp
import sys

from erasure_rig import files_with, secrets, send, until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found()
group.take_cold_copy()
group.with_archive()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
until(lambda: not group.run("add", "--resume", 6).returncode, 120, "the site's shard")
group.await_health()
group.enroll("van", "s6"), group.enroll("other", "s6")
sent, others = send(group, "van", secrets(10)), send(group, "other", secrets(10))


def count(reports):
    return sum(bool(files_with([it], group.lake)) for it in reports)


until(lambda: count(sent + others) == 20, 120, "the reports to be archived")
group.must("erase", "van", "--yes")
group.await_backups()
group.return_to_cold_copy()
said = group.run_from(group.dir, "restore", "--in-place", "--yes", "--from", group.lake)
session = re.search(r"`wrenfield erase (\w+)", said.stderr)[1]
group.await_health()
assert count(sent) == 10

if "added" in sys.argv:
    group.start(6)
    until(lambda: not group.run("add", "--resume", 6).returncode, 120, "the site's shard")
    group.await_health()
group.with_archive()
try:
    failed = group.run_from(group.dir, "erase", session, "--yes", "--now", timeout=240).returncode
except sp.TimeoutExpired:
    failed = "by a timeout"
left, kept = count(sent), count(others)
group.show("at the end")
verdict(
    bool(failed or left) or kept < 10,
    f"`erase` exited {failed}, and the store has {left} of its reports, and {kept} of the other's 10",
)
