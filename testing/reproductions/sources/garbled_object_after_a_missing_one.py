"""The store has lost an old object, of which copies of the disks have the start, and one page of a later object is garbled.
A restore must keep what the copies have, and the later object's reports after that page. It must refuse those that it lacks."""

import glob
import os

from group import need, noise, verdict
from rig import flip
from sources_rig import Group

group = Group([1] * 5).found().with_archive("1day")
group.enroll("van")
need(group.report("van", copied := noise(5), patience=120), "no ack")
group.take_cold_copy()
need(group.report("van", noise(5), patience=120), "no ack")
group.with_archive("1s").await_archived()
objects = lambda: glob.glob(f"{group.lake}/group-*/shard-0/*.parquet")
group.with_archive("1day")
need(group.report("van", later := noise(2000), patience=120), "no ack")
group.with_archive("1s").await_archived()
group.stop()
# A change of leader may have left a second upload of either.
for path in objects():
    if (size := os.path.getsize(path)) > 1_000_000:
        flip(path, size // 4)
    elif os.path.basename(path).startswith("0000000000-"):
        os.remove(path)

done = group.must_restore(disks=[f"{group.root}/copy{it}" for it in group.copied])
left, error = group.query("van", "--skip-lost")
faults = {
    f"a query fails: {error}": error,
    "the copies' reports are lost": left[:5] != copied,
    "the sound pages are lost": left[-500:] != later[-500:],
    "a query passes over the garbled page": "--skip-lost" not in str(group.query("van", "--from", 10)[1]),
    "the loss is not named": "disks lack" not in done.stderr,
}
faults = [what for what, is_so in faults.items() if is_so]
verdict(faults, "; ".join(faults) or f"{len(left)} of 2010 reports are kept, and the rest are refused")
