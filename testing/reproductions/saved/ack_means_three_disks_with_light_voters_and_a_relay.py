"""While light voters rest (`light`), or a relay passes appends on (`relay`), two followers are frozen, and a report is
sent. Once it is acknowledged, its bytes must be on three disks in two sites. Each pair of followers has a turn."""

import contextlib
import itertools
import sys
from pathlib import Path

from group import need, noise, verdict, wait_for
from resting import Busy
from store_traffic import metric

is_light = sys.argv[1] == "light"
# The bytes are looked for in the logs, so flushes are rare. A relay needs a 256th of one each second.
g = Busy([1] * 5, 64 << 20, "light") if is_light else Busy([2, 2, 2], 4 << 20, "coded")


def await_the_saving() -> None:
    g.await_health()
    if is_light:
        return g.await_rest()
    before = sum(metric(g, "appends_relayed_total"))
    wait_for("appends to be relayed", lambda: sum(metric(g, "appends_relayed_total")) > before, 300)


def has(server: int, report: str) -> bool:
    """A running server is paused meanwhile, so that no file goes."""
    with g.paused(server) if server not in frozen else contextlib.nullcontext():
        files = (it for it in Path(g.data(server)).rglob("*") if it.is_file())
        return any(report.encode() in it.read_bytes() for it in files)


status = g.status()
sites = {it["id"]: it["site"] for it in status["servers"]}
shard = next(it for it in status["shards"] if it["id"] == {"shard": 0})
short = []
for frozen in itertools.combinations(sorted(set(shard["voters"]) - {1}), 2):
    await_the_saving()
    (report,) = noise(1, 40)
    with g.paused(*frozen):
        need(g.send("other", [report], via=1, patience=200), f"no ack came without {frozen}")
        disks = [it for it in sites if has(it, report)]
    print(f"without {frozen}, it is on {disks}", flush=True)
    short += [frozen] * (len(disks) < 3 or len({sites[it] for it in disks}) < 2)
verdict(
    short,
    f"too few disks had a report without {short}" if short else "each ack stood for three disks in two sites",
)
