"""`gaps` has a row for whatever may be lost. The clocks are set back by an hour within one segment, whose object is
then lost and given up. Each lost report's date must lie in a row of `gaps`. The control leaves the clocks alone."""

import glob
import json
import os
import time

from group import need, verdict
from readers_rig import rows
from restore_rig import Fleet
from sources_rig import CONTROL, say

g = Fleet([1] * 5, shim=True)
g.found().with_archive()
session, root = int(g.enroll("van"), 16), f"{g.lake}/group-{g.id}"
need(g.report("van", ["kept"], patience=60), "acks")
g.await_archived()
g.with_archive(after="1day")
earlier = set(glob.glob(f"{root}/shard-0/*.parquet"))
need(g.report("van", ["a1", "a2"], patience=60), "acks")
if not CONTROL:
    g.dial("clock", -3600, *range(1, 6))
time.sleep(10)
need(g.report("van", ["b1", "b2"], patience=60), "acks")
time.sleep(2)
need(g.report("van", ["b3"], patience=60), "acks")
dates = {it["text"]: it["received_ms"] for it in json.loads(g.must("query", "van", "--format", "json"))}
g.must("compact")
g.with_archive().await_archived()
for it in need(set(glob.glob(f"{root}/shard-0/*.parquet")) - earlier, "new objects"):
    os.remove(it)
say(g, "query", "van")
g.give_up_objects()
g.must("table", g.lake, "--once")
say(g, "query", "van", "--skip-lost")
left, gaps = {it["payload"].decode() for it in rows(root)}, rows(f"{root}/gaps")
need(left == {"kept"}, f"the table has {left}")
print(dates, gaps, sep="\n")
covers = lambda it, date: (
    it["first_session"] <= session <= it["last_session"] and it["from_ms"] <= date < it["until_ms"]
)
unnamed = [
    name for name, date in dates.items() if name not in left and not any(covers(it, date) for it in gaps)
]
verdict(unnamed, f"{len(unnamed)} of 5 lost reports are in no row of gaps: {unnamed}")
