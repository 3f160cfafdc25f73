"""A group with no archive is restored from its five sound disks, into a shared folder. That is unmounted for a moment
while the command writes, so some objects land in the mount point. `restore` must not succeed without them.

Control: the folder stays mounted."""

import glob
import os
import signal
import subprocess as sp
import sys
import time

from group import noise, verdict
from history_rig import one_van_a_part
from sources_rig import CONTROL, Group, mount, unmount

group = Group([1] * 5, flush_bytes=262144).found()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9)
sent = {name: noise(2000, 1000) for name in one_van_a_part(group)}
for name, lines in sent.items():
    group.report(name, lines) or sys.exit("set-up failed: no ack")
lake = f"{group.root}/new-lake"
objects = lambda: glob.glob(f"{lake}/group-*/shard-0/*.parquet")


def is_between_objects(command):
    """Whether it is reading the disks, and has nothing open in the store. A request that is cut in two merely fails."""
    files = [os.path.realpath(it) for it in glob.glob(f"/proc/{command.pid}/fd/*")]
    return any("/shards/0/" in it for it in files) and not any("new-lake" in it for it in files)


def when(condition, change, command):
    """The command is paused only to choose the moment."""
    while command.poll() is None:
        if condition():
            command.send_signal(signal.SIGSTOP)
            time.sleep(0.005)
            if is_the_moment := is_between_objects(command):
                change(lake)
            command.send_signal(signal.SIGCONT)
            if is_the_moment:
                return True
            time.sleep(0.0002)
    return False


def run_with_a_fault(*args, **options):
    """A restore that fails is repeated, as it says. The last try has no fault."""
    for _ in range(8 * (args[0] == "restore" and not CONTROL)):
        command = sp.Popen(group.command(*args), stdout=sp.PIPE, stderr=sp.PIPE, text=True)
        group.commands.append(command)
        before = len(objects())
        if when(lambda before=before: len(objects()) > before + 3, unmount, command):
            when(lambda: len(objects()) > 3, mount, command) or mount(lake)
        out, err = command.communicate()
        if command.returncode == 0:
            return sp.CompletedProcess(args, 0, out, err)
        print("the restore failed, and is repeated:", err.strip().splitlines()[-1])
    return Group.run(group, *args, **options)


group.run, group.await_health = run_with_a_fault, lambda: time.sleep(5)
group.must_restore("--revoked", "/dev/null")
print(len(glob.glob(f"{lake}.hidden-*/group-*/shard-*/*.parquet")), "objects are under the mount point")
group.show("the new group")
answers = {name: group.query(name) for name in sent}
print({name: (len(lines), error) for name, (lines, error) in answers.items()})
if any(error and "archive" not in error and "lost" not in error for _, error in answers.values()):
    sys.exit("set-up failed: a query failed for another reason")
short = [name for name in sent if answers[name][0] != sent[name]]
verdict(
    short, f"`restore` exited 0 from five sound disks, and the reports of {short or 'no van'} cannot be read"
)
