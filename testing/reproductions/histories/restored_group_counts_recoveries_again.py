"""A group that is restored from the archive inherits its shards' cuts, but counts unsafe recoveries from 0 again.

Its arguments are `mark` or `fence`, and perhaps `control`.

mark: unsafe recovery; restore; unsafe recovery that leaves a lost history's objects; `erase --now` of one van.
fence: two unsafe recoveries; restore; `erase --now`; unsafe recovery; new reports are to be archived.
The controls make no unsafe recovery before the restore.
"""

import glob
import shutil
import subprocess as sp
import sys
import time

from erasure_rig import files_with, must_erase_now, secrets, until
from group import verdict
from history_rig import enroll
from restore_rig import Fleet, Restored

mode, control = sys.argv[1], "control" in sys.argv
group = home = Fleet([1] * 5).found().with_archive()


def send(name, count):
    reports, key = secrets(count), glob.glob(f"{home.dir}/vehicles/{name}/*.json")[0]
    to = group.addresses(min(group.servers))[0]
    command = group.command("send", "--credentials", key, "--to", to, "--patience", 60)
    sp.run(command, input=b"".join(it + b"\n" for it in reports), capture_output=True, check=True)
    return reports


def lose_three(meanwhile=None):
    """If there is a `meanwhile`, the two that are left are down for it."""
    servers = sorted(group.servers)
    left, lost = servers[:2], servers[2:]
    if meanwhile:
        group.kill(*left)
        meanwhile()
    group.kill(*lost)
    if meanwhile:
        group.start(*left)
    time.sleep(5)
    group.run("unsafe-recover", *lost, "--yes", timeout=8)  # It waits for new servers.
    for site in ("s3", "s4", "s5"):
        group.add(site)
    until(lambda: group.status().get("condition") == "healthy", 120, "health")


parts = {}
for n in range(9):
    parts.setdefault(enroll(group, f"van{n}"), []).append(f"van{n}")
leaver, keeper = max(parts.values(), key=len)[:2]
send(keeper, 2), send(leaver, 2)
group.await_archived()
for _ in range(0 if control else 1 if mode == "mark" else 2):
    lose_three()
group.await_backups()
group.lose_every_disk()
group = Restored(home).found()
shutil.rmtree(f"{home.lake}/group-{home.id}")

if mode == "fence":
    must_erase_now(group, leaver)
    lose_three()
    late = send(keeper, 10)
    is_archived = until(lambda: files_with(late, group.lake), 60)
    group.show("at the end")
    verdict(not is_archived, f"new reports are archived: {bool(is_archived)}")

kept, erased = [], []


def report_and_archive():
    kept.extend(send(keeper, 20)), erased.extend(send(leaver, 20))
    until(lambda: files_with(kept, group.lake) and files_with(erased, group.lake), 90, "archiving")
    group.await_backups()


lose_three(report_and_archive)
print("before the purge, the other van's reports are in", files_with(kept, group.lake))
send(keeper, 1)
print(must_erase_now(group, leaver))
kept_in, erased_in = files_with(kept, group.lake), files_with(erased, group.lake)
verdict(
    not kept_in or bool(erased_in),
    f"the other van's reports are in {kept_in}; the erased ones are in {erased_in}",
)
