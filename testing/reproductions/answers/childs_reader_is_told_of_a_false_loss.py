"""`feed --shards CHILD --cursors` is first run while the store is away. Once that is back, the next run must give
the child's reports. In the control the store stays."""

import os
import subprocess as sp
import sys

from group import need, verdict
from restore_rig import Fleet

g = Fleet([1] * 5).found().with_archive()
session = g.enroll("v1")
need(g.report("v1", ["before"], patience=60), "acks")
before = {it["id"]["shard"] for it in g.status()["shards"]}
g.must("split", int(session[:4], 16))
g.await_health()
children = {it["id"]["shard"] for it in g.status()["shards"]} - before
need(g.report("v1", ["after"], patience=60), "acks")
g.await_archived()
out = open(f"{g.root}/feed.jsonl", "a")
command = g.command("feed", "--shards", ",".join(map(str, children)), "--cursors", f"{g.root}/cursors")
feed = lambda: sp.run(command, stdout=out, stderr=sp.PIPE, text=True)
if "--control" not in sys.argv:
    os.rename(g.lake, f"{g.lake}.away")
    print(feed().stderr, open(f"{g.root}/cursors").read())
    os.rename(f"{g.lake}.away", g.lake)
    g.await_health()
done = feed()
verdict(done.returncode or not os.path.getsize(out.name), f"exit {done.returncode}: {done.stderr}")
