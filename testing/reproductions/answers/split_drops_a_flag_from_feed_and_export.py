"""Queries, the feed, the sink and exports flag the reports of a vehicle that has raised an alarm, until
`clear-alarm`. Every disk goes back to a snapshot, and a van raises an alarm. Its shard then splits. Are its reports
still flagged in the feed and in an export, as they are in a query, even amid the split?
The control leaves out the split."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet

from group import verdict
from https import call
from restore_rig import Fleet

group = Fleet([1] * 5).found()
session = group.enroll("van")
assert group.report("van", ["a1"], patience=90)
group.take_cold_copy(snapshot=True)
assert group.report("van", ["lost-1", "lost-2"], patience=90)
group.return_to_cold_copy()
group.await_health()
assert group.report("van", ["a4"], patience=90)


def flags():
    group.must("export", f"{group.root}/all.parquet")
    rows = pyarrow.parquet.read_table(f"{group.root}/all.parquet").to_pylist()
    lines = map(json.loads, group.must("feed").splitlines())
    return {
        "query": ["perhaps incomplete" in group.run("query", "van").stderr],
        "feed": [it.get("perhaps_incomplete", False) for it in lines],
        "export": [it["perhaps_incomplete"] for it in rows],
    }


def pages_amid_the_split(server):
    answers = []
    while not split.done():
        answers.append(call(group, server, "reader", "GET", f"/v1/feed/v1-{shard}-0"))
    return [page for status, page in answers if status == 200]


before, shard = flags(), int(session[:4], 16)
if before != {"query": [True], "feed": [True] * 2, "export": [True] * 2}:
    sys.exit(f"set-up failed: before the split the flags are {before}")
if "--control" not in sys.argv:
    with ThreadPoolExecutor(6) as pool:
        split = pool.submit(group.must, "split", shard)
        amid = [page for pages in pool.map(pages_amid_the_split, group.servers) for page in pages]
    split.result()
    if not all(it.get("perhaps_incomplete") for page in amid for it in page["reports"]):
        verdict(True, "a page that was read amid the split lacks the flag")
    group.await_health()
after = flags()
group.must("clear-alarm", "van")
cleared = flags()
verdict(
    after != before or any(map(any, cleared.values())), f"the flags are {after}, and once cleared {cleared}"
)
