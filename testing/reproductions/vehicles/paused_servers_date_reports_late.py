"""Lines wait in a tunnel, and their packets then arrive while servers are paused for 7 s. No later try gets through until
they are saved. `made_ms` may be late by 2 s on the vehicle, and by the rest of a second in a server.

A busy machine can add waits that nobody can count: on the vehicle between making a packet and sending it, and in servers
once they have woken. So the verdict says how long they waited for a core."""

import json
import os
import socket
import struct
import subprocess as sp
import threading
import time
from contextlib import suppress
from pathlib import Path

from group import Group, need, verdict
from stores_rig import until

g = Group([1] * 5).found()
server = (f"{g.net}.1", 27100)
SO_TIMESTAMP, TIMEVAL = 29, struct.Struct("ll")


def waited_for_a_core(*processes):
    seconds = 0
    for process in processes:
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                seconds = max(seconds, int((thread / "schedstat").read_text().split()[1]) / 1e9)
    return seconds


class Van:
    def __init__(self, site):
        self.name, self.has_coverage, self.packets = f"van{site}", True, []
        g.must("enroll", self.name, "--home", f"s{site}")
        self.link = socket.socket(type=socket.SOCK_DGRAM)
        self.link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        self.link.bind((f"{g.net}.99", 0))
        threading.Thread(target=self.carry, daemon=True).start()
        command = g.command("send", self.name, "--to", "%s:%d" % self.link.getsockname(), "--patience", 120)
        self.send = sp.Popen(command, stdin=sp.PIPE, text=True)
        print("first", file=self.send.stdin, flush=True)
        need(until(lambda: g.count_reports(self.name, 1), 60), "the first line")

    def carry(self):
        van = None
        while True:
            data, [(_, _, stamp)], _, source = self.link.recvmsg(2000, socket.CMSG_SPACE(TIMEVAL.size))
            if source == server:
                self.link.sendto(data, van)
            elif self.has_coverage:
                van = source
                self.link.sendto(data, server)
            elif len(data) > 800:
                seconds, microseconds = TIMEVAL.unpack(stamp)
                self.packets.append((seconds + microseconds / 1e6, data))


vans = [Van(site) for site in range(1, 6)]
for van in vans:
    van.has_coverage = False
    print(os.urandom(400).hex(), file=van.send.stdin)
    van.send.stdin.close()
has_aged = lambda van: van.packets and van.packets[-1][0] > van.packets[0][0] + 3
need(until(lambda: all(map(has_aged, vans)), 90), "a try that has an age")

with g.paused():
    for van in vans:
        sent_at, packet = van.packets[-1]
        van.link.sendto(packet, server)
        van.delay = time.time() - sent_at
    time.sleep(7)
    starved = waited_for_a_core(*(van.send for van in vans)) - waited_for_a_core(*g.servers.values())
until(lambda: all(g.count_reports(it.name, 1) == 2 for it in vans), 5)
starved += waited_for_a_core(*g.servers.values())

late = []
for van in vans:
    van.has_coverage = True
for van in vans:
    need(van.send.wait() == 0, "send")
    report = json.loads(g.must("query", van.name, "--format", "json"))[-1]
    late.append(round(report["made_ms"] / 1000 - van.packets[0][0] - van.delay, 1))
summary = f"beyond its packet's delay, made_ms is late by {late} s; threads waited {starved:.1f} s for a core"
verdict(max(late) > 4.5, summary)
