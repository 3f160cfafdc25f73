"""A depot closes, and its vans are exported, revoked and erased from one spreadsheet. No other van is touched, and a
list with an unknown name changes nothing. The shard has split, so the reports are in three shards."""

import json
import os
from pathlib import Path

import pyarrow.parquet as pq

from group import Group, is_refused, verdict
from steps import need, say

g = Group([1] * 5).found()
os.environ["WRENFIELD_ENDINGS"] = str(endings := Path(g.root, "endings.jsonl"))
gone, kept = [f"leeds-{n}" for n in range(4)], ["york-1"]
for van in gone + kept:
    g.must("enroll", van)
    need(g.send(van, [f"{van} at {n}" for n in range(300)], via=1), "acks")
g.must("split", 0)
for van in gone + kept:
    need(g.send(van, [f"{van} at 300"], via=1), "acks")
sheet, typo, file = (Path(g.root, it) for it in ("leeds.csv", "typo.csv", "out.parquet"))
sheet.write_bytes("\r\n".join(["\ufeffName;Driver", *gone, gone[0], ";"]).encode())
typo.write_text("\n".join(["name", *gone, "leeds-9"]))


def fleet() -> dict[str, tuple[bool, int]]:
    listed = map(json.loads, g.must("vehicles", "--json").splitlines())
    return {it["name"]: (it["revoked"], g.await_count(it["name"], 1)) for it in listed}


def export(*options: object) -> tuple[list[dict], str]:
    g.must("export", file, *options)
    rows = sorted(pq.read_table(file).to_pylist(), key=lambda it: (it["name"], it["seq"]))
    return rows, pq.read_metadata(file).row_group(0).column(4).compression


wrong = []
everyone, codec = export()
if (codec, export("--uncompressed")) != ("ZSTD", (everyone, "UNCOMPRESSED")):
    wrong.append(f"the export has {codec}, or --uncompressed differs")
theirs = [it for it in everyone if it["name"] in gone]
need(len(theirs) == 301 * len(gone), "every report in the export")
last = min(it["received"] for it in theirs if it["seq"] == 300)
for options, wanted in [
    ([], theirs),
    (["--since", last.isoformat()], [it for it in theirs if it["received"] >= last]),
    (["--until", last.isoformat()], [it for it in theirs if it["received"] < last]),
    (["--until", last.isoformat(), "--made"], [it for it in theirs if it["made"] < last]),
]:
    if export("--vehicles", sheet, *options)[0] != wanted:
        wrong.append(f"the list's export differs from the feed's, with {options}")

before = fleet()
for command in ["revoke", "--yes"], ["erase", "--yes"], ["export", file]:
    need(is_refused(say(g, *command, "--vehicles", typo), "leeds-9"), "a refusal of the unknown name")
for command in "revoke", "erase":
    need(is_refused(say(g, command, "--vehicles", sheet), "4 vehicles"), "a question")
if fleet() != before:
    wrong.append("a list that was refused changed the fleet")

for command in ["revoke", "--yes"], ["revoke"], ["erase", "--yes"], ["erase", "--now"]:
    if say(g, *command, "--vehicles", sheet).returncode:
        wrong.append(f"{command} failed")
if (after := fleet()) != {**before, **dict.fromkeys(gone, (True, 0))}:
    wrong.append(f"the fleet is {after}")
entries = [it for it in endings.read_text().splitlines() if it]
wrong += [f"{it} can report" for it in gone[:1] if g.send(it, ["late"], via=1, patience=2)]
if len(entries) < 4 * len(gone):
    wrong.append(f"four commands have listed {len(entries)} endings")
verdict(wrong, "; ".join(wrong) or "the list's vans, and no others, were exported, revoked and erased")
