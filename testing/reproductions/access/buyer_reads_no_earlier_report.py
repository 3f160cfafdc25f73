"""Vans change hands. The buyer's credential gets none of the seller's reports by any route, and all of the later ones,
even once they are in segments of a shard that has split.
`erase --until` then takes the seller's reports and results, and leaves the buyer's."""

import base64
import json
import time
from pathlib import Path

import pyarrow.parquet as pq

from group import Group, is_refused, verdict, wait_for
from https import call
from results_rig import Results
from steps import need, say

g = Group([1] * 5).found()
results = Results(g)
for van in "van", "parked", "other":
    g.must("enroll", van)
    need(g.send(van, [f"seller {n}" for n in range(5000)], via=1), "acks")
g.must("enroll", "unused")
results.carry_out("seller-result")
sessions = {it["name"]: it["session"] for it in map(json.loads, g.must("vehicles", "--json").splitlines())}
time.sleep(1)  # The group's date may differ a little from this clock.
sale = int(time.time() * 1000)
wait_for("the sale to pass", lambda: time.time() * 1000 > sale + 1000)
later = [f"buyer {n}" for n in range(6)]
need(g.send("van", later[:3], via=1), "acks")
results.carry_out("buyer-result")

(sheet := Path(g.root, "sold.csv")).write_text("name\nvan\nparked\nunused\n")
issue = "credential", "issue", "reader", "buyer", "--vehicles", sheet
need(is_refused(say(g, *issue, "--since", sale + 10**9), "still to come"), "a refusal of a later date")
need("still on its vehicle" in say(g, *issue, "--since", sale).stderr, "a note on what is still on board")
need(is_refused(say(g, *issue, "--replace"), "--drop-limits"), "a refusal to drop the date")
buyer = ["--credentials", folder := f"{g.dir}/credentials/buyer.reader"]
need(g.send("van", later[3:], via=1), "acks")
wrong = []


def expect(route: str, got: list[str], wanted: list[str]) -> None:
    if got != wanted:
        wrong.append(f"{route} gives {len(got)} reports, from {got[:3]}")


def texts(reports: list[dict]) -> list[str]:
    return [base64.b64decode(it["payload"]).decode() for it in reports]


def try_every_route() -> None:
    for options, wanted in [
        ([], later),
        (["--from", 10], later),
        (["--from", 5002], later[2:]),
        (["--last", 2], later[-2:]),
        (["--last", 7], later),
        (["--last", 5000], later),
        (["--since", "1day"], later),
        (["--since", "1day", "--made"], later),
        (["--until", sale], []),
        (["--until", sale, "--made"], []),
    ]:
        expect(f"query {options}", g.must("query", "van", *options, *buyer).splitlines(), wanted)
        expect(f"query parked {options}", g.must("query", "parked", *options, *buyer).splitlines(), [])
    for query, wanted in ("until=10", []), ("limit=1", later[:1]), ("last=9&limit=2", later[:2]):
        page = call(g, 2, folder, "GET", f"/v1/sessions/{sessions['van']}/reports?{query}")[1]
        expect(query, texts(page["reports"]), wanted)
    for flag in "--latest", "--newest":
        listed = [json.loads(it) for it in g.must("vehicles", "--json", flag, *buyer).splitlines()]
        expect(flag, texts([it["latest"] for it in listed if "latest" in it]), later[-1:])
        if [it["name"] for it in listed if it.get("missing") == "withheld"] != ["parked"]:
            wrong.append(f"{flag} lists {listed}")
    expect("feed", texts(list(map(json.loads, g.must("feed", *buyer).splitlines()))), later)
    for options in [], ["--vehicles", sheet]:
        g.must("export", file := f"{g.root}/out.parquet", *options, *buyer)
        expect(f"export {options}", [it.decode() for it in pq.read_table(file)["payload"].to_pylist()], later)
    for path in f"sessions/{sessions['van']}/commands", "commands/feed", "status":
        if call(g, 2, folder, "GET", f"/v1/{path}")[0] != 403:
            wrong.append(f"{path} is open")


try_every_route()
g.must("compact")
g.must("split", 0)
try_every_route()

fed = Path(g.root, "fed.jsonl")
follow = "feed", "--cursors", f"{g.root}/buyer.cursors", "--exec", f"cat >> {fed}", *buyer
g.must(*follow)
g.must(*issue, "--since", sale, "--replace")
g.must(*follow)
expect("a renewed credential's feed", texts(list(map(json.loads, fed.read_text().splitlines()))), later)
g.must(*issue, "--since", "1day", "--replace")
if not is_refused(say(g, *follow), "--skip-earlier"):
    wrong.append("cursors go on in silence under an earlier date")

need(is_refused(say(g, "erase", "van", "--until", sale), "5,000 reports"), "a question")
for target in ["van"], ["--vehicles", sheet, "--now"]:
    done = say(g, "erase", *target, "--until", sale, "--yes")
    need(not done.returncode and "still on its vehicle" in done.stdout, "an erasure, and its note")
    expect("the erased van", g.must("query", "van").splitlines(), later)
expect("the parked van", g.must("query", "parked").splitlines(), [])
need(g.await_count("other", 1) == 5000, "the other van's reports")
mailbox = call(g, 2, "admin", "GET", f"/v1/sessions/{sessions['van']}/commands")[1]["commands"]
left = [base64.b64decode(it["result"]).decode() for it in mailbox if it.get("result")]
expect("the mailbox", left, ["buyer-result"])
verdict(wrong, "; ".join(wrong) or "the buyer got only later reports, and the erasure left those")
