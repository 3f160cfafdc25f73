"""Bug 367. Every disk goes back to a snapshot that is later than the last footprint. Until the van next reports, no query, feed or
export may give fewer reports than were acknowledged without saying that it might. The van's alarm then takes over."""

import shutil

from pyarrow import parquet

from group import need, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
assert group.report("van", ["first"], patience=90)
# Footprints are a minute apart, but the store is away so that none falls in between on a slow machine.
shutil.move(group.lake, kept := f"{group.root}/kept")
group.take_snapshots_while_running()
assert group.report("van", ["second"], patience=90)
group.return_to_cold_copy()
shutil.rmtree(group.lake, ignore_errors=True)
shutil.move(kept, group.lake)
group.await_health()
need(group.query("van")[0] == ["first"], "a query that lacks the second report")
commands = ("query", "van"), ("feed",), ("export", file := f"{group.root}/all.parquet")
plain = [it[0] for it in commands if "went back to snapshots" not in group.run(*it).stderr]
if b"unconfirmed_after_ms" not in (parquet.read_metadata(file).metadata or []):
    plain.append("the export's file")
need(group.report("van", ["third"], patience=90), "an ack")
said = group.run("query", "van").stderr
verdict(
    plain or "incomplete" not in said or "went back to snapshots" in said,
    f"these are short with no flag: {plain}; once the van has reported, a query says {said!r}",
)
