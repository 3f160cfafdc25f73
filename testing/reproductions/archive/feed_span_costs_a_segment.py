"""Reads a hundredth of a shard's archived reports by date, from the middle of their segment and from its end.
BROKEN if the servers fetch over a fifth of the segment for either, or give other reports than those."""

import os
import time

from pyarrow import parquet

from group import need, verdict
from readers_rig import Gateway
from stores_rig import Fleet
from traffic import archive_and_rest, counted, feed, save

VEHICLES, SIZE = 1000, 300


def date_between_reports() -> int:
    """Servers date reports by a clock that they share, which may be a little off ours."""
    time.sleep(1)
    date = int(time.time() * 1000)
    time.sleep(1)
    return date


def exported(*options: object) -> dict[str, list[bytes]]:
    """Only `export` has `--until`."""
    group.must("export", path := f"{group.root}/span.parquet", *options)
    found: dict[str, list[bytes]] = {}
    for row in parquet.read_table(path).to_pylist():
        found.setdefault(row["session"], []).append(row["payload"])
    return found


group = Fleet().found()
group.must("autosplit", "off")
os.mkdir(lake := f"{group.root}/lake")
gateway = Gateway(group)
gateway.enroll([f"van-{n}" for n in range(VEHICLES)], "s1")
dates = []
for count in (98, 2, 98):
    save(gateway, count, SIZE)
    dates.append(date_between_reports())
save(gateway, 2, SIZE)
archived = archive_and_rest(group, lake)
need(archived > VEHICLES * 200 * SIZE, f"only {archived} bytes were archived")

is_broken, said = False, []
for options, seqs in [
    (("--since", dates[0], "--until", dates[1]), slice(98, 100)),
    (("--since", dates[2]), slice(198, 200)),
    ((), slice(0, 200)),
]:
    before = counted(group, "read_bytes_total"), counted(group, "requests_total")
    given = exported(*options) if "--until" in options else feed(group, *options)
    is_right = given == {gateway.sessions[it]: its[seqs] for it, its in gateway.saved.items()}
    read, requests = (
        counted(group, "read_bytes_total") - before[0],
        counted(group, "requests_total") - before[1],
    )
    is_broken |= not is_right or bool(options) and read > archived / 5
    said.append(
        f"reports {seqs.start} to {seqs.stop}: {read / 1e6:.1f} MB in {requests:.0f} requests"
        + ", WRONG" * (not is_right)
    )
verdict(is_broken, f"of {archived / 1e6:.0f} MB, " + "; ".join(said))
