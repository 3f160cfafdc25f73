"""Reports that retention has "deleted for good, from the servers" stay on every disk, with `status`
healthy.

By default it looks in the write-ahead log, which only an erasure or a move ever wipes. With the argument
`damaged` it looks instead at a piece that had one bit flipped, was set aside as *.damaged, and was
rebuilt."""

import glob
import os
import sys

from erasure_rig import advice, files_with, query, secrets, send, until
from group import verdict
from history_rig import new_group, one_van_a_part, pieces
from rig import flip

group = new_group()
van = one_van_a_part(group)[0]
sent = send(group, van, secrets(50))
group.must("compact")
disks = list(map(group.data, group.servers))
if "damaged" in sys.argv:
    piece = next(it for server in group.servers for it in pieces(group, server) if it.endswith("-0.parquet"))
    flip(piece, os.path.getsize(piece) // 2)
    assert query(group, van) == sent
    until(
        lambda: glob.glob(f"{os.path.dirname(piece)}/*.damaged") and os.path.exists(piece),
        60,
        "the piece to be rebuilt",
    )
    group.await_health()

print(group.run("retain", "2s").stderr.strip().splitlines()[0])
group.must("retain", "2s", "--yes")
until(
    lambda: query(group, van) == [] and not any(pieces(group, it) for it in group.servers),
    60,
    "the reports to expire",
)
kind = "/shards/" if "damaged" in sys.argv else "/log/"
left = lambda: {name: count for name, count in files_with(sent, *disks).items() if kind in name}
until(lambda: not left(), 60)
print("status:", advice(group))
verdict(
    bool(left()),
    f"a minute after their segment was deleted, these files have so many of the 50 expired reports: {left()}",
)
