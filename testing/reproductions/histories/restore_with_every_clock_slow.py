"""Every clock at a restore is slow: the operator's, the store's and the new servers'. A read by date of an acknowledged, lost report
must be refused or flagged at each step: before its van is heard, afterwards, and once the clocks have been mended.

The old servers' clocks are put forward after the last backup, which stands for time that has passed.

refusal: an export must be refused, and not only flagged, while the clocks are still slow. Nothing can know that they are.
footprints: the store keeps the footprints from after that backup, so the restore itself must be refused."""

import json
import shutil
import sys
import time

import pyarrow.parquet as parquet

from group import is_refused, verdict
from restore_rig import Fleet, Restored, wait_for

SKEW_S = 600
old = Fleet([1] * 5, shim=True).found().with_archive()
old.enroll("van")
assert old.report("van", ["archived"])
old.await_archived()
old.must("archive", "pause")
at_the_pause = old.backups()
old.stop()
old.dial("clock", SKEW_S, 1, 2, 3, 4, 5)
old.start(1, 2, 3, 4, 5)
since = int((time.time() + SKEW_S - 5) * 1000)
wait_for(
    "a report with the servers' date",
    lambda: old.report("van", ["lost"]) and "lost" in old.query("van", "--since", since)[0],
    180,
)
until = int((time.time() + SKEW_S + 5) * 1000)
old.lose_every_disk()
if "footprints" in sys.argv:
    footprints = shutil.copytree(folder := f"{old.lake}/group-{old.id}/footprints", f"{old.root}/footprints")
    old.remove_traces(old.lake, at_the_pause)
    shutil.move(footprints, folder)
    said = Restored(old).said
    verdict(not is_refused(said, "--trust-clock"), f"the restore exits {said.returncode}")
old.remove_traces(old.lake, at_the_pause)

new = Restored(old)
new.shim = old.shim
new.found()
span, short = ("--since", since, "--until", until), []
if "--skip-lost" not in str(new.query("van", *span)[1]):
    short.append("before the van is heard")
if "refusal" in sys.argv:
    done = new.run("export", f"{new.root}/span.parquet", *span)
    verdict(not is_refused(done, "--skip-lost"), f"the export said {done.stdout + done.stderr}")
time.sleep(1)
assert new.report("van", ["new"], home=old, patience=60)
if "incomplete" not in new.run("query", "van", *span).stderr:
    short.append("once it is heard")


def flags_of_an_export():
    new.must("export", file := f"{new.root}/flagged.parquet", *span)
    return set(parquet.read_metadata(file).metadata or [])


if flags_of_an_export() != {b"perhaps_incomplete", b"follows_loss_ms"}:
    short.append("in an export's file")
new.must("clear-alarm", "--all")
if flags_of_an_export() != {b"follows_loss_ms"}:
    short.append("in an export's file with no alarm")
for command in ("query", "van"), ("feed",), ("export", f"{new.root}/span.parquet"):
    if "If every clock was slow" not in new.run(*command, "--since", since).stderr:
        short.append(f"in a {command[0]} with no alarm")


def is_mended():
    assert new.report("van", ["later"], home=old, patience=60)
    (last,) = json.loads(new.must("query", "van", "--last", 1, "--format", "json"))
    return last["received_ms"] > until and last["received_ms"]


new.dial("clock", SKEW_S, *new.servers)
wait_for("a report with the right date", is_mended, 180)
for command in ("query", "van"), ("export", f"{new.root}/span.parquet"):
    if not is_refused(new.run(*command, *span), "--skip-lost"):
        short.append(f"in a {command[0]} with mended clocks")
later = new.query("van", "--since", is_mended())
verdict(
    short or later != (["later"], 0), f"the span is answered short {short}, and a later one gives {later}"
)
