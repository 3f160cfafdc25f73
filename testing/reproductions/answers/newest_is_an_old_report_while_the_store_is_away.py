"""`vehicles --newest` gives the report that was made last, and a read that cannot be answered in full
fails. A van's urgent report overtakes its backlog, and the link drops. That report is archived. The rest of the backlog
comes later. Then the store is away. Does `vehicles --newest` give the urgent report, or fail? It must not give an
older one as the newest and exit 0. The control leaves the store where it is."""

import glob
import json
import os
import socket
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "examples/python"))

from handshake import Credentials
from vehicle import Vehicle

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
van = Vehicle(Credentials.from_json(json.load(open(glob.glob(f"{group.dir}/vehicles/van/*.json")[0]))))
link = socket.socket(type=socket.SOCK_DGRAM)
host, port = group.addresses(1)[0].split(":")
link.connect((host, int(port)))
link.settimeout(0.05)


def drive_until(is_done):
    deadline = time.monotonic() + 60
    while not is_done():
        if time.monotonic() > deadline:
            sys.exit("set-up failed: the van's reports were not acknowledged")
        if datagram := van.poll(time.monotonic()):
            link.send(datagram)
        try:
            if datagram := van.receive(link.recv(2048), time.monotonic()):
                link.send(datagram)
        except TimeoutError:
            pass


for nth in range(5):
    van.push(b"an-hour-ago".ljust(900, b"."), now=time.monotonic() - 3600 + nth)
van.push(b"crashed-just-now", urgent=True, now=time.monotonic())
drive_until(lambda: not van.urgent)
group.await_archived()
group.with_archive(after="1day")
drive_until(lambda: not van.held)

if "--control" not in sys.argv:
    os.rename(group.lake, f"{group.lake}.away")
done = group.run("vehicles", "--newest")
print(done.stdout, done.stderr, group.run("vehicles", "--newest", "--json").stdout[-120:])
if "van" not in done.stdout:
    sys.exit("set-up failed: the van is not listed")
shown = done.stdout.splitlines()[-1][100:150]
verdict(
    "an-hour-ago" in done.stdout or (done.returncode == 0 and "crashed" not in done.stdout),
    f"it exits {done.returncode}, and the NEWEST is {shown!r}",
)
