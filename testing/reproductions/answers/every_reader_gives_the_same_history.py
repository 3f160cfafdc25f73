"""One history has aged reports, an erasure, an alarm, a step of the clocks and two splits. A query, the feed, an export, the
sink and the table must each give every report that is kept, with the same fields. All but the table have the flag too."""

import base64
import glob
import json
import socket
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "examples/python"))

import pyarrow.parquet
from handshake import Credentials
from vehicle import Vehicle

from erasure_rig import until
from group import need, verdict
from readers_rig import Kafka, get, rows
from restore_rig import Fleet

g = Fleet([1] * 5, shim=True).found()
sessions = {name: g.enroll(name) for name in ("alarmed", "erased", "plain", "aged")}
kept = {name: [] for name in sessions}


def report(text):
    for name in "alarmed", "erased", "plain":
        need(g.report(name, [text], patience=90), "acks")
        kept[name].append(text.encode())


def report_an_hour_late():
    van = Vehicle(Credentials.from_json(json.load(open(glob.glob(f"{g.dir}/vehicles/aged/*.json")[0]))))
    van.push(b"late", now=time.monotonic() - 3600)
    kept["aged"].append(b"late")
    link, (host, port) = socket.socket(type=socket.SOCK_DGRAM), g.addresses(1)[0].split(":")
    link.connect((host, int(port)))
    link.settimeout(0.05)
    while van.held:
        if datagram := van.poll(time.monotonic()):
            link.send(datagram)
        try:
            if datagram := van.receive(link.recv(2048), time.monotonic()):
                link.send(datagram)
        except TimeoutError:
            pass


report("first")
g.take_cold_copy(snapshot=True)
need(g.report("alarmed", ["lost"], patience=90), "acks")
g.return_to_cold_copy()
g.await_health()
report_an_hour_late()
g.must("split", 0)
report("after a split")
g.must("erase", "erased", "--yes")
kept["erased"].clear()
g.dial("clock", -600, *g.servers)
until(lambda: get(g, "status")[1]["date"] < (time.time() - 300) * 1000, 120, "the step")
report("after a step")
until(lambda: g.run("split", 10000).returncode == 0, 120, "the second split")
report("last")
g.with_archive().await_archived()


def fields(it):
    payload = it["payload"] if isinstance(it["payload"], bytes) else base64.b64decode(it["payload"])
    times = it["received_ms"], it.get("made_ms") or it["received_ms"]
    return it["name"], it["seq"], payload, it["session"], *times, it.get("perhaps_incomplete", False)


def by_query():
    for name, session in sessions.items():
        flag = get(g, f"sessions/{session}/reports")[1].get("perhaps_incomplete", False)
        for it in json.loads(g.must("query", name, "--format", "json")):
            yield it | {"name": name, "session": session, "perhaps_incomplete": flag}


def by_feed():
    return map(json.loads, g.must("feed").splitlines())


def by_export():
    g.must("export", f"{g.root}/all.parquet")
    for it in pyarrow.parquet.read_table(f"{g.root}/all.parquet").to_pylist():
        yield it | {f"{time}_ms": round(it[time].timestamp() * 1000) for time in ("received", "made")}


def by_sink():
    kafka = Kafka(g)
    kafka.sink("sink")
    until(lambda: len(kafka.records()) >= sum(map(len, kept.values())), 120)
    return kafka.records()


def by_table():
    table = g.must("table", g.lake, "--once").strip()
    vehicles = {it["session"]: it for it in rows(f"{table}/vehicles")}
    alarmed = [it["first_session"] for it in rows(f"{table}/gaps") if it["reason"] == "alarm"]
    for it in rows(table):
        session, vehicle = it["session"], vehicles[it["session"]]
        yield it | {
            "name": vehicle["name"],
            "session": f"{session:016x}",
            "perhaps_incomplete": session in alarmed,
        }


queried = sorted(map(fields, by_query()))
sent = [(name, payload, name == "aged", name == "alarmed") for name in sorted(kept) for payload in kept[name]]
given = [
    (name, payload, received - made > 3_000_000, flag)
    for name, _, payload, _, received, made, flag in queried
]
wrong = {} if given == sent else {"by_query": given}
for read in by_feed, by_export, by_sink, by_table:
    if (got := sorted(map(fields, read()))) != queried:
        wrong[read.__name__] = set(got) ^ set(queried)
verdict(wrong, f"of {len(sent)} reports, these differ: {wrong}")
