"""Two readers open 400 connections each, begin a request on every one, and send its body a byte at a time.
Their shares allow them 128 MiB between them. How much memory does the server keep?"""

import re
import resource
import socket
import time

from group import Group, verdict
from https import connect

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
group = Group([1] * 5).found()


def mib():
    return int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{group.servers[1].pid}/status").read())[1]) >> 10


links = []
for name in "a", "b":
    group.must("credential", "issue", "reader", name, "--out", f"{group.root}/{name}")
    for _ in range(400):
        links.append(connect(group, 1, f"{group.root}/{name}"))
        links[-1].connect()
        links[-1].sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
before = most = mib()
head = b"POST /v1/credentials HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 999999\r\n\r\n"
for link in links:
    link.sock.sendall(head)
for _ in range(160):
    for link in links:
        try:
            link.sock.sendall(b" ")
        except OSError:
            pass
    time.sleep(0.05)
    most = max(most, mib())
verdict(most - before > 192, f"the server grew by {most - before} MiB")
