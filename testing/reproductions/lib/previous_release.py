"""An earlier release, as `scripts/previous-release` builds it from git's history."""

import glob
import os
import shutil
import subprocess as sp
import sys
from pathlib import Path

from group import Group

SCRIPT = Path(__file__).resolve().parents[3] / "scripts/previous-release"
NO_HISTORY = 77
PREVIOUS = "0.4.0"
# The releases whose servers run beside today's, oldest first.
BESIDE_TODAYS = "0.3.0", PREVIOUS


def previous(part="wrenfield", release="0.1.0"):
    """The path of that part. Without the history, this names the skip and ends the script."""
    done = sp.run([SCRIPT, part, release], capture_output=True, text=True)
    if done.returncode == NO_HISTORY:
        print(f"skipped: {done.stderr.strip().removeprefix('skipped ')}")
        sys.exit()
    if done.returncode:
        sys.exit(f"set-up failed: cannot build the previous release: {done.stderr}")
    return done.stdout.strip()


def restores_in_place(times=1):
    """For cases about a group that 0.1.0 has restored in place, which today's servers must go on serving. That release
    runs the servers and the commands until `restore --in-place` has succeeded so many times. The group is then migrated.
    With 0, the script migrates it."""
    Group.restorer, Group.restores_left = previous(), times


def restore_again(group, disks, *options):
    """Takes a migrated group back to copies once more, which is now today's `restore`. Unless that is refused, the
    operator then wipes what the old group has left, since a purge would wait for it."""
    old = Path(group.dir, "admin/group.id").read_text().strip()
    servers = [it + group.renumbered for it in range(1, group.count + 1)]
    group.await_health = lambda: None
    done = group.restore(*options, disks=disks)
    del group.await_health
    if not done.returncode:
        shutil.rmtree(group.former)
        for store in glob.glob(f"{group.root}/*/group-{old}"):
            shutil.rmtree(store)
        group.must("declare-wiped", *servers, "--earlier-stores", "--earlier-disks")
        group.await_health()
    return done


def restore_without_backups(group, disks):
    """For cases about the objects that `disks` list. Given a later history's backups, `restore` would follow those."""
    group.kill(*group.servers)
    for folder in "backups", "footprints":
        shutil.rmtree(*glob.glob(f"{group.lake}/group-*/{folder}"))
    restore_again(group, disks, "--revoked", os.devnull).check_returncode()
