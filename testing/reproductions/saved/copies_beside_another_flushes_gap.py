"""A vehicle's last report is in the first segment, and three disks lack their pieces of the later ones. The audit must
count five copies of that report. If those disks lack the first segment instead, it must count two."""

import json
import os
import runpy
import shutil
from pathlib import Path

from group import noise, pieces_in, verdict
from restore_rig import Fleet, wait_for

audit = runpy.run_path(str(Path(__file__).resolve().parents[2] / "audit/copies.py"))
group, servers = Fleet([1] * 5, flush_bytes=32 << 10).found(), range(1, 6)
quiet = group.enroll("quiet")
group.enroll("busy")
assert group.report("quiet", ["north", "east"], patience=90)
group.must("compact")


def pieces(data, are_first):
    found = pieces_in(f"{data}/shards/0")
    return [it for it in found if os.path.basename(it).startswith("0000000000-") == are_first]


def is_flushed_again():
    assert group.report("busy", noise(20), patience=90)
    return all(pieces(group.data(it), True) and pieces(group.data(it), False) for it in servers)


def row_of(server, lacks_first):
    copy = shutil.copytree(group.data(server), f"{group.root}/inspected")
    for piece in pieces(copy, lacks_first) if server <= 3 else []:
        os.remove(piece)
    rows = map(json.loads, group.must("inspect", "--json", "--flushes", copy).splitlines())
    shutil.rmtree(copy)
    return next(it for it in rows if it["session"] == quiet)


def count_copies(lacks_first):
    rows = [row_of(server, lacks_first) for server in servers]
    print(*rows, sep="\n")
    listed = [shard for row in rows for shard in row["shards"]]
    return sum(row["first"] <= 1 or audit["lacks_only_others"](row["shards"], 1, listed) for row in rows)


wait_for("another flush", is_flushed_again)
group.await_health()
group.stop()
copies = [count_copies(lacks_first) for lacks_first in (False, True)]
verdict(copies != [5, 2], f"it counted {copies}")
