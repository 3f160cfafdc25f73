"""Server 1 may open 512 files, and two readers keep all the connections that they can. It must still flush, let
in an admin and a third reader, and tell of its limit.

strangers: the connections show no certificate, and go to both of its TCP ports."""

import copy
import os
import resource
import socket
import sys

import https
from group import Group, noise, verdict
from restore_rig import wait_for

FILES, LIMIT = resource.RLIMIT_NOFILE, 512
resource.setrlimit(FILES, (resource.getrlimit(FILES)[1],) * 2)
group, links, peak = Group([2, 2, 1], flush_bytes=100_000).found(), [], 0
group.must("enroll", "van")
for name in "billing", "late":
    group.must("credential", "issue", "reader", name, "--out", f"{group.root}/{name}")
pid = group.servers[1].pid
resource.prlimit(pid, FILES, (LIMIT, LIMIT))


def keep(link):
    global peak
    links.append(link)
    peak = max(peak, len(os.listdir(f"/proc/{pid}/fd")))
    return link


def is_let_in(folder, link=None):
    return https.call(group, 1, folder, "GET", "/v1/directory", connection=link)[0] == 200


if "strangers" in sys.argv:
    for port in [27101, 27102] * 400:
        keep(socket.create_connection((f"{group.net}.1", port)))
else:
    for folder in "reader", f"{group.root}/billing":
        model = https.connect(group, 1, folder)
        all(is_let_in(folder, keep(copy.copy(model))) for _ in range(300))
if peak > LIMIT * 3 // 4:
    verdict(True, f"callers took server 1 to {peak} of its {LIMIT} descriptors")
acked = group.send("van", noise(500), 1)
wait_for("room for a third reader", lambda: is_let_in(f"{group.root}/late"))
wait_for("status to tell of the limit", lambda: "limit on open files" in group.run("status").stdout)
left = "out of service" in open(f"{group.root}/server1.log").read()
verdict(left or not acked, f"server 1 had at most {peak} of its {LIMIT} descriptors open")
