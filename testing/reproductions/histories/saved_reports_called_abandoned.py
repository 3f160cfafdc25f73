"""After a restore from the archive, each busy shard has a stretch of lost history. A vehicle then saves
new reports. While the segment that has them is briefly out of reach, as when the leader changes just after
a flush, a query for only those new reports is refused with 410, "history that was abandoned", which tells
a reader that they are gone for good. A moment later the same query is answered. The right answer meanwhile
is the reports, or 503.

It happens with no fault at all, when leadership goes home, but seldom. So here one follower's flush is
slow, and the leader pauses for a second."""

import http.client
import json
import os
import re
import shutil
import signal
import ssl
import threading
import time

from group import noise, verdict
from rig import Rig

group = Rig([1] * 5, flush_bytes=32768, shim=True).found()
os.mkdir(lake := f"{group.root}/lake")
group.must("archive", "set", lake, "--after", "1h")
enrol = lambda van: re.search(r"\b[0-9a-f]{16}\b", group.must("enroll", van, "--home", "s1"))[0]
sessions = {f"van{n}": enrol(f"van{n}") for n in range(48)}
for van in sessions:
    assert group.send(van, ["never archived"], 1)
enrol("filler")  # so that there is a backup from after those reports
time.sleep(6)
group.power_off(*range(1, 6))
old, group.dir = group.dir, f"{group.root}/new"
group.must("restore", "--old-dir", old, "--from", lake, "--yes")
shutil.copytree(f"{old}/vehicles", f"{group.dir}/vehicles")
for server in range(6, 11):
    group.tune(server)
    group.start(server)
group.must("bootstrap")
group.must("status", "--wait")
tls = ssl.create_default_context(cafile=f"{group.dir}/reader/root.pem")
tls.check_hostname = False
tls.load_cert_chain(f"{group.dir}/reader/cert.pem", f"{group.dir}/reader/key.pem")
refused, answered = {}, set()


def poll(van, server, stop):
    connection = http.client.HTTPSConnection(group.addresses(server - 5)[2], context=tls)
    while not stop.wait(0.005):
        connection.request("GET", f"/v1/sessions/{sessions[van]}/reports?from=1")
        response = connection.getresponse()
        answer = json.load(response)
        if response.status == 410:
            refused[van] = answer["error"]
        elif response.status == 200 and len(answer["reports"]) == 1:
            answered.add(van)


for turn in range(8):
    vans, leader = list(sessions)[turn * 6 :][:6], group.status()["shards"][0]["leader"]
    for van in vans:
        assert group.send(van, ["saved after the restore"], leader - 5)
    stop, follower = threading.Event(), [server for server in range(6, 11) if server != leader][turn % 4]
    pollers = [threading.Thread(target=poll, args=(van, follower, stop)) for van in vans]
    [poller.start() for poller in pollers]
    group.dial("hang", "/shards/0/", follower)
    group.send("filler", noise(40), leader - 5)
    for how, rest in ((signal.SIGSTOP, 1), (signal.SIGCONT, 0.5)):
        group.servers[leader].send_signal(how)
        time.sleep(rest)
    group.dial("hang", "", follower)
    time.sleep(3)
    stop.set()
    [poller.join() for poller in pollers]
print(*list(refused.values())[:1])
group.await_health()
for van in sessions:
    if "abandoned" in (done := group.run("query", van, "--from", 1)).stderr:
        refused[van] = done.stderr
        print(f"{van} is refused even now that the group is healthy")
verdict(
    bool(refused),
    f"for {len(refused)} of {len(sessions)} vehicles, a report that was acknowledged after the restore was said to have been abandoned",
)
