"""Bug 1648. An object is garbled, and the restore is also given one old disk, which lists that segment but cannot mend it.
Without a terminal, the one question must name that loss."""

import glob
import os

from group import need, noise, verdict
from rig import flip
from sources_rig import Group

group = Group([1] * 5).found().with_archive("1day")
group.enroll("van")
need(group.report("van", noise(50), patience=120), "no ack")
group.must("compact")
group.take_cold_copy()
group.with_archive("1s").await_archived()
group.stop()
large = lambda pattern: [it for it in glob.glob(pattern) if os.path.getsize(it) > 20_000]
for path in need(large(f"{group.lake}/group-*/shard-0/*.parquet"), "no object"):
    flip(path, os.path.getsize(path) // 2)
copies = (f"{group.root}/copy{it}" for it in group.copied)
for disk in need([it for it in copies if not large(f"{it}/shards/0/*.par*")], "every disk has the part"):
    options = "restore", "--old-dir", group.dir, "--from", group.lake, "--rehearse", "--disk", disk
    asked = group.run_from(f"{disk}-new", *options, input="")
    need(asked.returncode and "--yes" in asked.stderr, "no question")
    done = group.run_from(f"{disk}-new", *options, "--yes")
    # A disk that was copied before its own flush has the reports in its log.
    if "garbled" in done.stderr:
        is_named = "garbled" in asked.stderr
        verdict(not is_named, f"--yes agrees to a garbled object; the question names it: {is_named}")
need(False, "every disk can mend the object")
