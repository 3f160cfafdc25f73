"""Runs the drivers on one thread, over a path that an attacker controls."""

import heapq
import itertools
import random
import selectors
import threading
import time

TICK_S = 0.01
RACED = 0.08  # of datagrams: copies reach every server ahead of the original
REPLAYED = 0.04  # copies reach every server later
WITHHELD = 0.01  # the same, and the original is dropped
REPLAY_DELAYS_S = (0.02, 0.3, 2, 6, 10.5, 15)
ROUTED_COPIES = 6


class Fleet(threading.Thread):
    def __init__(self, group, drivers):
        super().__init__(daemon=True)
        self.drivers, self._group = drivers, group
        self.stopping = False
        self._replays, self._order = [], itertools.count()
        self._selector = selectors.DefaultSelector()
        for driver in drivers:
            self._listen_to(driver)

    def add(self, driver):
        self._listen_to(driver)
        self.drivers.append(driver)

    def _listen_to(self, driver):
        self._selector.register(driver.link.socket, selectors.EVENT_READ, driver)
        self._selector.register(driver.link.attackers_socket, selectors.EVENT_READ, driver)

    def run(self):
        while not self.stopping:
            now = time.monotonic()
            for driver in self.drivers:
                self._send(driver, driver.step(now), now)
            while self._replays and self._replays[0][0] <= now:
                _, _, link, datagram = heapq.heappop(self._replays)
                self._spray(link, datagram)
            while (left_s := now + TICK_S - time.monotonic()) > 0:
                self._receive(left_s)
            self._receive(0)

    def _receive(self, timeout_s):
        for ready, _ in self._selector.select(timeout_s):
            driver = ready.data
            if ready.fileobj is driver.link.socket:
                driver.receive()
            else:
                list(driver.link.receive(through=ready.fileobj))

    def _send(self, driver, datagrams, now):
        """Each datagram goes to a server drawn anew: the worst that routes can do."""
        if not datagrams:
            return
        hosts = self._hosts()
        for datagram, host in zip(datagrams, itertools.cycle(random.sample(hosts, len(hosts)))):
            draw = 1 if driver.sprays else random.random()
            if draw < WITHHELD + REPLAYED:
                due = now + random.choice(REPLAY_DELAYS_S)
                heapq.heappush(self._replays, (due, next(self._order), driver.link, datagram))
            elif draw < WITHHELD + REPLAYED + RACED:
                self._spray(driver.link, datagram)
            if draw >= WITHHELD:
                driver.link.send(datagram, [host])

    def _spray(self, link, datagram):
        link.send(datagram, self._hosts(), through=link.attackers_socket)

    def _hosts(self):
        if self._group.anycast:
            return self._group.anycast
        if self._group.router:
            return [self._group.router] * ROUTED_COPIES
        return [server.host for server in self._group.servers + self._group.former]
