"""A limited reader calls the API itself, and is then given a second van, whose report its cursor has passed. That cursor
must be refused, or give the report."""

from pathlib import Path

from group import Group, need, verdict
from https import call
from steps import until

g = Group([1] * 5).found()
names, key = Path(g.root, "names.csv"), f"{g.dir}/credentials/acme.reader"


def read_as(vans, cursor, *flags):
    names.write_text("\n".join(["name", *vans, ""]))
    g.must("credential", "issue", "reader", "acme", "--vehicles", names, *flags)
    ask = lambda: call(g, 1, key, "GET", f"/v1/feed/{cursor}")
    need(until(lambda: ask()[0] not in (0, 503), 120), "an answer")
    return ask()


for van in "cab", "van":
    g.must("enroll", van, "--home", "s1")
    need(g.send(van, ["report"], 1, patience=90), "send")
status, first = read_as(["van"], "v1-0-0")
need(status == 200 and len(first["reports"]) == 1, first)
status, second = read_as(["van", "cab"], first["next"], "--replace", "--yes")
verdict(status == 200 and not second["reports"], f"the old cursor gives {status} {second}")
