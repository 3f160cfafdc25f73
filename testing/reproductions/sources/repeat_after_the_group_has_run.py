"""A restore fails near its end, and its folder is copied. The restore is finished, and the new group archives more reports.
A repeat from the copy must not take those for what an earlier run left."""

import os
import shutil

from group import need, verdict
from moments import objects_in
from sources_rig import Group

group = Group([1] * 5).found().with_archive()
group.enroll("van")
need(group.report("van", ["old"], patience=120), "no ack")
group.await_archived()
group.stop()
old, old_dir = group.id, group.copy_folder("old")
os.mkdir(note := f"{group.lake}/group-{old}/restored")  # So that one write fails.
need(group.restore(disks=[]).returncode, "the first run did not fail")
os.rmdir(note)
copy = shutil.copytree(f"{group.root}/restored", f"{group.root}/unfinished")
group.must_restore(disks=[])
need(group.report("van", ["new"], patience=120), "no ack")
group.await_archived()
group.stop()
before, options = objects_in(group.lake), ("--group", old, "--abandon-later-group", "--yes")
done = group.run_from(copy, "restore", "--old-dir", old_dir, "--from", group.lake, *options)
gone = set(before) - set(objects_in(group.lake))
need(gone or "has run since" in done.stderr, done.stderr)
verdict(gone, f"the repeat exits {done.returncode}, and deletes {len(gone)} objects")
