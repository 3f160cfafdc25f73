"""An earlier release, as `scripts/previous-release` builds it from git's history."""

import subprocess as sp
import sys
from pathlib import Path

from group import Group

SCRIPT = Path(__file__).resolve().parents[3] / "scripts/previous-release"
NO_HISTORY = 77


def previous(part="wrenfield", release="0.1.0"):
    """The path of that part. Without the history, this names the skip and ends the script."""
    done = sp.run([SCRIPT, part, release], capture_output=True, text=True)
    if done.returncode == NO_HISTORY:
        print(f"skipped: {done.stderr.strip().removeprefix('skipped ')}")
        sys.exit()
    if done.returncode:
        sys.exit(f"set-up failed: cannot build the previous release: {done.stderr}")
    return done.stdout.strip()


def restores_in_place():
    """For cases about a group that 0.1.0 has restored in place, which today's servers must go on serving. That release then
    founds every group, and takes the servers back for each `restore --in-place`. Today's does all the rest."""
    Group.restorer = previous()
