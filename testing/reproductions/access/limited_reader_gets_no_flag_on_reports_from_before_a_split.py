"""Bug 1304. Every disk goes back to a snapshot, and a van raises an alarm. Its shard then splits. A reader that is limited
to that van gets its reports unflagged in the feed and in an export. With --control there is no split."""

import json
import sys

import pyarrow.parquet

from group import need, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
session = group.enroll("van")
open(f"{group.root}/own.csv", "w").write(f"name,session\nvan,{session}\n")
group.must("credential", "issue", "reader", "acme", "--vehicles", f"{group.root}/own.csv")
limited = "--credentials", f"{group.dir}/credentials/acme.reader"
need(group.report("van", ["a1"], patience=90), "an ack")
group.take_cold_copy(snapshot=True)
need(group.report("van", ["lost-1", "lost-2"], patience=90), "an ack")
group.return_to_cold_copy()
group.await_health()
need(group.report("van", ["a4"], patience=90), "an ack")
if "--control" not in sys.argv:
    group.must("split", int(session[:4], 16))
    group.await_health()


def flags(*reader):
    group.must("export", f"{group.root}/all.parquet", *reader)
    rows = pyarrow.parquet.read_table(f"{group.root}/all.parquet").to_pylist()
    lines = map(json.loads, group.must("feed", *reader).splitlines())
    return {
        "query": ["perhaps incomplete" in group.run("query", "van", *reader).stderr],
        "feed": [it.get("perhaps_incomplete", False) for it in lines],
        "export": [it["perhaps_incomplete"] for it in rows],
    }


wanted = {"query": [True], "feed": [True] * 2, "export": [True] * 2}
need(flags() == wanted, "a full reader has every flag")
verdict((got := flags(*limited)) != wanted, f"the limited reader's flags are {got}")
