"""A limited reader calls the API itself, and is then given a second van, whose report its cursor has passed. That cursor
must be refused, with a way on. So must the next once the reader has no list. One whose list has shrunk must go on."""

from pathlib import Path

from group import Group, need, verdict
from https import call
from steps import until

g = Group([1] * 5).found()
names, key = Path(g.root, "names.csv"), f"{g.dir}/credentials/acme.reader"


def read_as(vans, cursor, *flags):
    names.write_text("\n".join(["name", *vans, ""]))
    limit = ("--vehicles", names) if vans else ("--drop-limits",)
    g.must("credential", "issue", "reader", "acme", *limit, *flags)
    return read(cursor)


def read(cursor):
    ask = lambda: call(g, 1, key, "GET", f"/v1/feed/{cursor}")
    need(until(lambda: ask()[0] not in (0, 503), 120), "an answer")
    return ask()


for van in "cab", "van":
    g.must("enroll", van, "--home", "s1")
    need(g.send(van, ["report"], 1, patience=90), "send")
status, first = read_as(["van"], "v1-0-0")
need(status == 200 and len(first["reports"]) == 1, first)
again = "--replace", "--yes"
status, second = read_as(["van", "cab"], first["next"], *again)
if status != 409:
    verdict(True, f"the old cursor gives {status} {second}")
need(g.send("cab", ["later"], 1, patience=90), "send")
status, third = read(second["refusal"]["MoreVehicles"]["resume"])
if status != 200 or [it["seq"] for it in third["reports"]] != [1]:
    verdict(True, f"the way on gives {status} {third}")
statuses = [read_as(vans, third["next"], *again)[0] for vans in (["cab", "van"], ["cab"], [])]
verdict(statuses != [200, 200, 409], f"the same list, a shorter one and none give {statuses}")
