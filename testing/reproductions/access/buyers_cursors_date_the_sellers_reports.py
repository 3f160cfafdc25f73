"""A buyer reads the feed a report at a time. Its cursors and its pages' names must not show when its van's earlier reports
came, since that is when the seller drove. It must still get all the later reports, in the log and once they are compacted."""

import base64
import json
import re
import time
from pathlib import Path

from group import Group, need, verdict, wait_for
from https import call, connect

BINARY = "application/vnd.wrenfield.feed.v2"
g = Group([1] * 5).found()
for van in "van", "other", "another":
    g.must("enroll", van)
    need(g.send(van, [f"seller {n}" for n in range(20)], via=1), "acks")
last = json.loads(g.must("query", "another", "--last", 1, "--format", "json"))[0]
sale = last["received_ms"] + 1
wait_for("the sale to pass", lambda: time.time() * 1000 > sale + 1000)
need(g.send("van", later := ["buyer 0", "buyer 1", "buyer 2"], via=1), "acks")
(sheet := Path(g.root, "sold.csv")).write_text("name\nvan\n")
g.must("credential", "issue", "reader", "buyer", "--vehicles", sheet, "--since", sale)
buyer = "credentials/buyer.reader"
session = json.loads(g.must("vehicle", "van", "--json"))["session"]
wrong = set()


def get(path: str, form: str = "application/json") -> bytes:
    answers = []

    def is_answered() -> bool:
        link = connect(g, 1, buyer, timeout=30)
        link.request("GET", path, headers={"Accept": form})
        answers.append((answer := link.getresponse()).read())
        return answer.status == 200

    wait_for(path, is_answered)
    return answers[-1]


def walk() -> None:
    (cursor,) = call(g, 1, buyer, "GET", f"/v1/feed?shard={int(session[:4], 16)}")[1]["cursors"]
    given: list[str] = []
    while len(given) < len(later):
        page = json.loads(get(path := f"/v1/feed/{cursor}?page_bytes=1&names=true"))
        given += [base64.b64decode(it["payload"]).decode() for it in page["reports"]]
        if not page["reports"] and b"van" in get(path, BINARY):
            wrong.add("a page names the van, though all its reports there are withheld")
        cursor = page["next"]
        if any(int(it) < 19 for it in re.findall(rf"{session}-(\d+)", cursor)):
            wrong.add("a cursor has an earlier report's number and time")
    if given != later:
        wrong.add(f"the feed gives {given}")


walk()
g.must("compact")
walk()
verdict(wrong, "; ".join(sorted(wrong)) or "the feed said nothing of the earlier reports")
