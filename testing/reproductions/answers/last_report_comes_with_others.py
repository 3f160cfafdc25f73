"""`last=1` gives several reports if the vehicle's newest has expired, and it reports while the query is being answered.

No fault is made. With `control` nothing expires."""

import sys
import threading
import time

sys.path[1:1] = ["testing/audit/spot_checks", "examples/python"]
from kit import Probe, eventually

import https
from group import verdict
from rig import Rig

group = Rig([2, 2, 1]).found()
names = [f"van{n}" for n in range(40)]
for name in names:
    group.must("enroll", name, "--home", "s1")
vans = [Probe(group, name).connect() for name in names]
assert all(van.saves(b"old") for van in vans)
sessions = [https.call(group, 1, "reader", "GET", f"/v1/vehicles/{it}")[1]["session"] for it in names]
paths = [f"/v1/sessions/{it}/reports?last=1" for it in sessions]
group.must("compact")
if "control" not in sys.argv:
    group.must("retain", "5s", "--yes")
    for path in paths:
        eventually("expiry", lambda path=path: "kept_from" in https.call(group, 1, "reader", "GET", path)[1])
    group.must("retain", "forever")

wrong, asked = [], []
for van, path in zip(vans, paths):
    stop = threading.Event()

    def ask(server, path=path, stop=stop):
        link = https.connect(group, server, "reader", 10)
        for _ in range(2000):
            status, page = https.call(group, server, "reader", "GET", path, connection=link)
            asked.append(status)
            if status == 200 and len(page["reports"]) > 1:
                wrong.append((path, page.get("kept_from"), [it["seq"] for it in page["reports"]]))
            if stop.is_set():
                break

    readers = [threading.Thread(target=ask, args=(server,)) for server in range(1, 6)]
    for reader in readers:
        reader.start()
    time.sleep(0.2)
    assert van.saves(b"a", b"b", b"c")
    stop.set()
    for reader in readers:
        reader.join()
verdict(
    wrong,
    f"{len(wrong)} of {asked.count(200)} answers to last=1 had more, for {len({it[0] for it in wrong})} of 40 vans: {wrong[:1]}",
)
