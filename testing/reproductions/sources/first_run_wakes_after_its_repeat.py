"""Bug 1642. A restore is suspended, and repeated with the same --dir, or with `copy` from a copy of that. The first run then
goes on. It must delete nothing of a group that the repeat has founded."""

import os
import shutil
import signal
import subprocess as sp
import sys

from group import need, verdict
from moments import objects_in
from restore_rig import wait_for
from sources_rig import Group

group = Group([1] * 5).found().with_archive()
group.enroll("van")
need(group.report("van", ["old"], patience=120), "no ack")
group.await_archived()
group.stop()
folder = f"{group.root}/{'first' if 'copy' in sys.argv else 'restored'}"
options = "--old-dir", group.copy_folder("old"), "--from", group.lake, "--yes"
group.commands.append(first := sp.Popen([group.binary, "--dir", folder, "restore", *options]))
while not os.path.exists(f"{folder}/restoring") or not os.path.getsize(f"{folder}/restoring"):
    need(first.poll() is None, "the first run has ended")
# Between two requests, so that none times out. At the latest, it waits for a roll call after leaving its note.
note = f"{group.lake}/group-{group.id}/restored"
while "sleep" not in open(f"/proc/{first.pid}/wchan").read() and not os.path.exists(note):
    need(first.poll() is None, "the first run has ended")
first.send_signal(signal.SIGSTOP)
wait_for("it to stop", lambda: open(f"/proc/{first.pid}/stat").read().split()[2] == "T")
if "copy" in sys.argv:
    shutil.copytree(folder, f"{group.root}/restored")
repeat = group.restore(disks=[])
if repeat.returncode:
    need("another `restore` is using" in repeat.stderr, repeat.stderr)
    first.kill()
    first.wait()
    group.must_restore(disks=[])
need(group.report("van", ["new"], patience=120), "no ack")
group.await_archived()
group.stop()
before = set(objects_in(group.lake))
first.send_signal(signal.SIGCONT)
first.wait()
gone = [it for it in before - set(objects_in(group.lake)) if group.id in it]
verdict(gone, f"the first run exits {first.returncode}, and deletes {len(gone)} of the new group's objects")
