"""The store has lost a large segment. Older copies of the disks have all but one of the small segments that it was made
from. A restore must lose only that one's reports."""

import glob
import os

import pyarrow.parquet

from group import need, noise, pieces_in, verdict
from sources_rig import Group

group = Group([1] * 5, flush_bytes=8192).found().with_archive("1day")
group.enroll("van")
sent = []
for _ in range(4):
    need(group.report("van", lines := noise(10)), "no ack")
    sent += lines
group.take_cold_copy()
group.must("compact")
group.with_archive("1s").await_archived()
group.stop()
first = [it for it in pieces_in(f"{group.root}/copy*/shards/0") if "/0000000000-0000000000-" in it]
tables = [pyarrow.parquet.read_table(it) for it in first if it.endswith(".parquet")]
gone = {it.as_py().decode() for table in tables for it in table["payload"]}
need(0 < len(gone) < 30, "the first flush has no reports, or most of them")
for path in first + glob.glob(f"{group.lake}/group-*/shard-0/*.parquet"):
    os.remove(path)
group.must_restore(disks=glob.glob(f"{group.root}/copy*"))
left, error = group.query("van", "--skip-lost")
need(not error, error)
verdict(
    left != sent[len(gone) :], f"the disks have {40 - len(gone)} reports, and the new group has {len(left)}"
)
