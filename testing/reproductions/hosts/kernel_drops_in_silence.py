"""A server's socket overflows while it is paused. Its metrics and `status` must give the kernel's own count of drops."""

import os
import re
import signal
import socket

import https
from group import Group, verdict
from restore_rig import wait_for

group = Group([2, 2, 1]).found()
server, host = group.servers[1], f"{group.net}.1"


def dropped():
    address = f"{socket.inet_aton(host)[::-1].hex().upper()}:{27100:04X}"
    return max(
        (int(line.split()[-1]) for line in open("/proc/net/udp") if line.split()[1] == address), default=0
    )


server.send_signal(signal.SIGSTOP)
os.waitpid(server.pid, os.WUNTRACED)
with socket.socket(type=socket.SOCK_DGRAM) as link:
    while not dropped():
        for _ in range(50):
            link.sendto(bytes(60_000), (host, 27100))
server.send_signal(signal.SIGCONT)


def metric(name):
    page = https.call(group, 1, "admin", "GET", "/metrics", timeout=60)[1]
    found = re.search(rf"(?m)^wrenfield_{name} (\d+)", page)
    return int(found[1]) if found else verdict(True, f"the metrics have no {name}")


wait_for("the kernel's count", lambda: metric("kernel_dropped_total") == dropped() > 0)
wait_for("status to tell of it", lambda: "the kernel has dropped" in group.run("status").stdout)
is_capped = metric("receive_buffer_bytes") < 32 << 20
told = ["rmem_max" in it for it in (group.run("status").stdout, open(f"{group.root}/server1.log").read())]
verdict(
    told != [is_capped] * 2,
    f"{dropped()} drops are shown, and the buffer is {'capped' if is_capped else 'whole'}",
)
