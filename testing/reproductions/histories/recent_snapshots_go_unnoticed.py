"""Bug 367. Every disk goes back to a snapshot that is later than the last footprint. Until the van next reports, no query, feed or
export may give fewer reports than were acknowledged without saying that it might. The van's alarm then takes over.

Bug 3163: nor may `vehicle` or `vehicles`.
table: nor may the table.
sink: nor may the topic, though the page that passes over the blackout has no report.
old-firmware: the van has release 0.1.0, which sends no position."""

import atexit
import os
import re
import shutil
import subprocess as sp
import sys
import time
from pathlib import Path

import deltalake
from pyarrow import parquet

from group import BINARY, need, verdict
from previous_release import previous
from restore_rig import Fleet, wait_for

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
since = int(time.time() * 1000)
group.return_to_cold_copy()
shutil.rmtree(group.lake, ignore_errors=True)
shutil.move(kept, group.lake)
backups = group.backups()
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
    is_new = lambda shard: group.backups().get(shard, set()) - backups.get(shard, set())
    wait_for("the new leaders' backups", lambda: all(map(is_new, range(5))))
    table = group.must("table", group.lake, "--once").strip()
    rows = deltalake.DeltaTable(f"{table}/vehicles").to_pyarrow_table().to_pylist()
    need([it["name"] for it in rows] == ["van"], "the van's row")
    verdict(not rows[0].get("unconfirmed_after_ms"), f"the table says {rows}")
if "sink" in sys.argv:
    # It stands for Kafka, and keeps what it is given.
    helper, topic = Path(group.root, "wrenfield-kafka"), Path(group.root, "topic")
    helper.write_text(f"#!/bin/sh\necho 'ready '\nexec cat >> {topic}\n")
    helper.chmod(0o755)
    topic.touch()
    sink = group.command("sink", "kafka", "--brokers", "127.0.0.1:1", "--topic", "reports", "--since", since)
    with open(log := Path(group.root, "sink.log"), "w") as errors:
        path = {"PATH": f"{group.root}:{os.environ['PATH']}"}
        atexit.register(sp.Popen(sink, stderr=errors, env=os.environ | path).kill)
    wait_for("the sink's note", lambda: "went back to snapshots" in log.read_text())
    report("third")
    records = lambda: re.findall(r'\{"session".*\n', topic.read_text())
    wait_for("a record", records)
    verdict("unconfirmed_after_ms" not in records()[0], f"the topic has {records()}")
report("third")
said = group.run("query", "van").stderr
verdict(
    plain or "incomplete" not in said or "went back to snapshots" in said,
    f"these are short with no flag: {plain}; once the van has reported, a query says {said!r}",
)
