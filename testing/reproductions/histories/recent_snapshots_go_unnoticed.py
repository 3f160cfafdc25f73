"""Bug 367. Every disk goes back to a snapshot that is later than the last footprint. Until the van next reports, no query, feed or
export may give fewer reports than were acknowledged without saying that it might. The van's alarm then takes over.

Bug 3163: nor may `vehicle` or `vehicles`.
table: nor may the table.
old-firmware: the van has release 0.1.0, which raises no alarm."""

import re
import shutil
import sys

import deltalake
from pyarrow import parquet

from group import BINARY, need, verdict
from previous_release import previous
from restore_rig import Fleet

firmware = previous() if "old-firmware" in sys.argv else BINARY
group = Fleet([1] * 5).found().with_archive("1day")


def report(line):
    group.binary = firmware
    need(group.report("van", [line], patience=90), "an ack")
    group.binary = BINARY


group.enroll("van")
report("first")
# Footprints are a minute apart, but the store is away so that none falls in between on a slow machine.
shutil.move(group.lake, kept := f"{group.root}/kept")
group.take_snapshots_while_running()
report("second")
group.return_to_cold_copy()
shutil.rmtree(group.lake, ignore_errors=True)
shutil.move(kept, group.lake)
group.await_health()
need(group.query("van")[0] == ["first"], "a query that lacks the second report")
commands = ("query", "van"), ("feed",), ("export", file := f"{group.root}/all.parquet")
plain = [it[0] for it in commands if "went back to snapshots" not in group.run(*it).stderr]
if b"unconfirmed_after_ms" not in (parquet.read_metadata(file).metadata or []):
    plain.append("the export's file")
plain += [it[0] for it in (("vehicle", "van"), ("vehicles",)) if "blackout" not in group.must(*it)]
for command in ("vehicle", "van"), ("vehicles",):
    if not re.search(r'"unconfirmed_after_ms": ?\d', group.must(*command, "--json")):
        plain.append(f"{command[0]} --json")
if "table" in sys.argv:
    group.must("revoke", "van")  # It waits for a backup.
    table = group.must("table", group.lake, "--once").strip()
    files = deltalake.DeltaTable(f"{table}/vehicles").file_uris()
    rows = [row for it in files for row in parquet.read_table(it.removeprefix("file://")).to_pylist()]
    need([it["name"] for it in rows] == ["van"], "the van's row")
    verdict(not rows[0].get("unconfirmed_after_ms"), f"the table says {rows}")
report("third")
said = group.run("query", "van").stderr
verdict(
    plain or "incomplete" not in said or "went back to snapshots" in said,
    f"these are short with no flag: {plain}; once the van has reported, a query says {said!r}",
)
