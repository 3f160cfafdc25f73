"""A shard of 4,000 vehicles has split, in sites that are 15 ms apart, and one of them has raised an alarm.
An export and the feed must give every report, and flag only that vehicle's."""

import json

import pyarrow.parquet

from group import need, verdict
from readers_rig import Gateway
from restore_rig import Fleet
from rig import behind_proxies

group = behind_proxies(Fleet([1] * 5))
depot, names = Gateway(group.found()), [f"van{n}" for n in range(4000)]
depot.enroll(names, "s1")
for at in range(0, len(names), 1000):
    depot.save({name: [b"a"] for name in names[at : at + 1000]})
session = group.enroll("odd")
need(group.report("odd", ["odd"], patience=90), "the first report")
group.take_cold_copy(snapshot=True)
need(group.report("odd", ["lost"], patience=90), "the report that is to be lost")
group.return_to_cold_copy()
group.await_health()
need(group.report("odd", ["odd"], patience=90), "the alarm")
group.must("split", int(session[:4], 16))
group.delay = lambda a, b: 0.015
group.await_health()

for command in ("export", f"{group.root}/all.parquet"), ("feed",):
    if (done := group.run(*command, timeout=300)).returncode:
        verdict(True, f"`{command[0]}` exits {done.returncode}: {done.stderr}")
rows = pyarrow.parquet.read_table(f"{group.root}/all.parquet").to_pylist()
lines = [json.loads(it) for it in done.stdout.splitlines()]
exported = [it["payload"] for it in rows if it["perhaps_incomplete"]]
fed = [it["session"] for it in lines if it.get("perhaps_incomplete")]
verdict(
    (len(rows), len(lines), exported, fed) != (4002, 4002, [b"odd"] * 2, [session] * 2),
    f"the export flags {len(exported)} of {len(rows)} reports, and the feed {len(fed)} of {len(lines)}",
)
