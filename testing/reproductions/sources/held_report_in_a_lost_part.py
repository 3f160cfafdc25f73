"""Vans miss the acks of reports that are then flushed, and a restore's two disks lack some parts. The new group must
not prove to a van that its report is saved, since the van has the only copy.

Control: all five disks are given."""

import socket
import sys
import threading
import time

from group import noise, verdict
from history_rig import one_van_a_part
from sources_rig import CONTROL, Group, say

group = Group([1] * 5).found()
host, port = group.addresses(1)[0].split(":")


def lose_acks(link):
    """It carries everything until the van has sent a long packet, and from then on nothing back."""
    server, van, is_deaf = (host, int(port)), None, False
    while True:
        datagram, sender = link.recvfrom(2048)
        if sender != server:
            van, is_deaf = sender, is_deaf or len(datagram) > 500
            link.sendto(datagram, server)
        elif not is_deaf:
            link.sendto(datagram, van)


held = {name: noise(1, 900) for name in one_van_a_part(group)}
for name, lines in held.items():
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind((host, 0))
    threading.Thread(target=lose_acks, args=(link,), daemon=True).start()
    done = group.run(
        "send", name, "--to", "%s:%d" % link.getsockname(), "--patience", 3, input=lines[0] + "\n"
    )
    if done.returncode == 0 or group.query(name)[0] != lines:
        sys.exit("set-up failed: the report must be saved, and not acknowledged")
group.must("compact")
time.sleep(3)
group.must_restore("--revoked", "/dev/null", disks=[group.data(it) for it in range(1, 6 if CONTROL else 3)])
gone = []
for name, lines in held.items():
    say(group, "send", name, "--to", group.addresses(1)[0], input="later\n").check_returncode()
    left, error = group.query(name, "--skip-lost")
    error and sys.exit(f"set-up failed: {error}")
    gone += [name] * (lines[0] not in left)
verdict(
    gone, f"the new group acknowledged all that the vans held, and lacks the held report of {gone or 'none'}"
)
