"""Trackers push only two different reports, some as urgent. Their links are slow, lossy and narrow, their power is cut,
and servers are killed. Each session must then be its two kinds of report, each kind in its order, and nothing else.
The argument is `c` or `python`, and may be followed by a seed. Their clocks run at ten times the speed."""

import ctypes as C
import heapq
import json
import random
import socket
import sys
import threading
import time

from group import Group, verdict
from python_fleet import Credentials, Vehicle

KIND, SEED = sys.argv[1], int((sys.argv[2:] or [1])[0])
SPEED, STORM_ENDS, GIVE_UP_AT = 10, 250, 3000
if KIND == "c":
    from tracker import SIZE, U64, L, P, Tracker

    L.wrenfield_push_at.argtypes = L.wrenfield_push_urgent.argtypes = [P, U64, C.c_char_p, SIZE]


class InC:
    def __init__(self, file):
        self.chips = [Tracker(file, group.addresses(1)[0], sectors) for sectors in (32, 4)]
        self.boot()

    def boot(self):
        ordinary, urgent = self.chips
        ordinary.cut_at_next_erase = urgent.cut_at_next_erase = False
        urgent.has_power = True
        assert ordinary.boot() == 0 == L.wrenfield_init_urgent(ordinary.vehicle, C.byref(urgent.platform))
        self.vehicle = ordinary.vehicle

    def cut_power(self, dice):
        if dice.random() < 0.5:
            return self.boot()
        dice.choice(self.chips).cut_at_next_erase = True

    def call(self, function, now, *arguments):
        """None if the power was cut."""
        result = function(self.vehicle, int(1000 * now), *arguments)
        return result if all(it.has_power for it in self.chips) else self.boot()

    def push(self, report, is_urgent, now):
        push = L.wrenfield_push_urgent if is_urgent else L.wrenfield_push_at
        return self.call(push, now, report, len(report)) == 0

    def receive(self, datagram, now):
        self.call(L.wrenfield_receive, now, datagram, len(datagram))

    def poll(self, now):
        length = self.call(L.wrenfield_poll_transmit, now, buffer := C.create_string_buffer(1200))
        return buffer.raw[: length or 0]

    def pending(self):
        return L.wrenfield_pending(self.vehicle)


class InPython:
    def __init__(self, file):
        self.vehicle = Vehicle(Credentials.from_json(json.load(open(file))))

    def cut_power(self, dice):
        kept = {
            it: getattr(self.vehicle, it) for it in ("held", "position", "urgent", "urgent_end", "newest")
        }
        self.vehicle = Vehicle(self.vehicle.credentials, **kept)

    def push(self, report, is_urgent, now):
        self.vehicle.push(report, is_urgent, now)
        return True

    def receive(self, datagram, now):
        return self.vehicle.receive(datagram, now)

    def poll(self, now):
        return self.vehicle.poll(now)

    def pending(self):
        return self.vehicle.due()


class Van:
    def __init__(self, name):
        group.must("enroll", name)
        self.name, self.dice = name, (dice := random.Random(f"{SEED} {name}"))
        self.logic = {"c": InC, "python": InPython}[KIND](f"{group.dir}/vehicles/{name}/credentials.json")
        self.mtu, self.loss = dice.choice([256, 1200]), dice.choice([0, 0.1, 0.4])
        self.delay, self.length = dice.choice([0, 0.5, 7]), dice.choice([1, 100, 218])
        self.socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.pushed = [], []  # Ordinary and urgent, each with whether it was surely taken.
        self.travelling, self.push_at, self.tunnel_ends = [], 0, 0

    def carry(self, datagram, goes_up, now):
        if now >= STORM_ENDS:
            heapq.heappush(self.travelling, (now, goes_up, datagram))
        elif len(datagram) <= self.mtu and now >= self.tunnel_ends and self.dice.random() >= self.loss:
            heapq.heappush(
                self.travelling, (now + self.delay * self.dice.uniform(0.5, 1.5), goes_up, datagram)
            )

    def step(self, now):
        dice = self.dice
        if self.push_at <= now < STORM_ENDS:
            self.push_at = now + dice.choice([0, 0, 0.3, 3, 10])
            report, is_urgent = dice.choice("ab") * self.length, dice.random() < 0.2
            self.pushed[is_urgent].append((report, self.logic.push(report.encode(), is_urgent, now)))
            if dice.random() < 0.05:
                self.tunnel_ends = now + dice.uniform(5, 30)
            if dice.random() < 0.05:
                self.logic.cut_power(dice)
        try:
            while True:
                self.carry(self.socket.recv(2000), False, now)
        except BlockingIOError:
            pass
        while self.travelling and self.travelling[0][0] <= now:
            _, goes_up, datagram = heapq.heappop(self.travelling)
            if goes_up:
                self.socket.sendto(datagram, (f"{group.net}.{dice.randint(1, 5)}", 27100))
            elif reply := self.logic.receive(datagram, now):
                self.carry(reply, True, now)
        while datagram := self.logic.poll(now):
            self.carry(datagram, True, now)

    def is_saved_exactly(self):
        """Follows every way in which the session's reports could be shared between the two kinds."""
        saved, seen, ways = group.must("query", self.name).split(), set(), [(0, 0, 0)]
        while ways:
            if (way := ways.pop()) in seen:
                continue
            seen.add(way)
            for kind, pushed in enumerate(self.pushed):
                for report, was_taken in pushed[way[kind] :][:1]:
                    steps = [1] * (saved[way[2] :][:1] == [report]) + [0] * (not was_taken)
                    ways += [(way[0] + 1 - kind, way[1] + kind, way[2] + it) for it in steps]
        return (*map(len, self.pushed), len(saved)) in seen


def hurt_servers(dice):
    for _ in range(4):
        time.sleep(3)
        group.kill(*(victims := dice.sample(range(1, 6), dice.choice([1, 2, 5]))))
        group.start(*victims)
        group.run("rekey", timeout=3)


group = Group([1] * 5).found()
vans = [Van(f"van{nth}") for nth in range(40)]
(faults := threading.Thread(target=hurt_servers, args=[random.Random(SEED)])).start()
began, now = time.monotonic(), 0
while now < STORM_ENDS or now < GIVE_UP_AT and any(it.logic.pending() for it in vans):
    for van in vans:
        van.step(now)
    time.sleep(0.003)
    now = SPEED * (time.monotonic() - began)
faults.join()
wrong = [(it.name, it.logic.pending()) for it in vans if it.logic.pending() or not it.is_saved_exactly()]
reports = sum(len(kind) for it in vans for kind in it.pushed)
verdict(bool(wrong), f"of {reports} reports, those of these vans are wrong, and so many still wait: {wrong}")
