"""Which address and port each datagram takes, and when a late packet is copied.

It follows "Other paths" in docs/protocol.md, but sends its copies one at a time.
"""

import random
from collections import deque
from math import inf
from typing import NamedTuple

from lease import Lease

SOCKETS = 4
RENEW_AFTER = 8
STAY_AWAY_S = 4
DARK_AFTER_MISSES = 3
MOST_COPIES = 3
ANSWERS_A_COPY = 80
MOST_DEBT = 8 * ANSWERS_A_COPY


class Way(NamedTuple):
    address: int = 0  # its place in the list
    port: int = 0  # a name. It leaves from socket `port % SOCKETS`, which gets a new port with each new name


class Steering:
    def __init__(self, addresses: int, lease: Lease) -> None:
        self._lease, self._detours = lease, 0
        self.home_misses = 0  # in a row, while a further address answered
        further = random.sample(range(1, addresses), addresses - 1)  # so that a site's vehicles spread out
        self._order = [0, *further]
        self._worked, self._home_at = Way(), inf
        self._ports = list(range(SOCKETS))
        self._unheard = self._debt = 0
        self._round_trips_s: deque[float] = deque(maxlen=8)

    def way(self, retries: int, now: float, moves_on: bool = False) -> Way:
        """For a datagram that follows so many unanswered ones. It `moves_on` from a way that only refuses."""
        if not retries and now >= self._home_at:
            self._worked, self._home_at = self._worked._replace(address=0), inf
        elif moves_on:
            retries += random.randrange(1, max(len(self._order), 2))
        count, step = len(self._order), 0
        if retries:
            self._unheard += 1
            step = 1 + (retries - 1) // count
            if self._unheard % RENEW_AFTER == 0:  # never the port that worked, where answers may be heading
                step = 1
                self._ports[(self._worked.port + step) % SOCKETS] += SOCKETS
        address = self._order[(self._order.index(self._worked.address) + retries) % count]
        return Way(address, self._ports[(self._worked.port + step) % SOCKETS])

    def packet_way(self, retries: int, now: float, moves_on: bool) -> tuple[Way, bool]:
        """The same for a packet, which goes home while there is no lease, and whether an answer counts."""
        may_ask = self._lease.may_ask(now)
        needs_a_lease = may_ask and not self._lease.covers(now, now)
        self._detours = min(self._detours, max(retries - 1, 0))
        if needs_a_lease and not retries:
            self.try_home()
        way = self.way(retries - self._detours, now, moves_on)
        if needs_a_lease and way.address:
            way, self._detours = way._replace(address=0), self._detours + 1
        if may_ask and not way.address:
            self._lease.on_asked(now)
        elif way.address:
            self._lease.on_tried(now)
        return way, may_ask or not way.address or self._lease.is_sure(now)

    def is_home_dark(self) -> bool:
        return self.home_misses >= DARK_AFTER_MISSES and self._worked.address != 0

    def before_a_packet(self, now: float) -> Way | float:
        """While home is dark, a packet waits either for a probe that goes this way, or until this time."""
        may_ask = self._lease.may_ask(now)
        needs_a_lease = may_ask and not self._lease.covers(now, now)
        if needs_a_lease and (until := self._lease.pending_until()) is not None:
            return until
        if not (needs_a_lease or may_ask and now >= self._home_at):
            return now
        self._home_at = now + STAY_AWAY_S
        self._lease.on_asked(now)
        return self._worked._replace(address=0)

    def has_further(self) -> bool:
        return len(self._order) > 1

    def try_home(self) -> None:
        self._home_at = 0

    def on_answer(self, way: Way, now: float) -> None:
        if way.address not in self._order:  # it was sent under a longer list
            return
        if way.address:
            self._order.remove(way.address)
            self._order.insert(1, way.address)
        self._home_at = min(self._home_at, now + STAY_AWAY_S) if way.address else inf
        misses = self.home_misses + (not self._worked.address) + self._detours
        self._worked, self._unheard, self._detours = way, 0, 0
        self.home_misses = misses if way.address else 0
        self._lease.on_heard()

    def on_round_trip(self, took_s: float) -> None:
        self._round_trips_s.append(took_s)
        self._debt = max(0, self._debt - 1)

    def copy_after_s(self, retries: int) -> float:
        """How long the packet that is being sent may go unanswered before it is copied."""
        taken = self._round_trips_s
        if len(taken) < 2 or retries >= MOST_COPIES or self._debt + ANSWERS_A_COPY > MOST_DEBT:
            return inf
        return 1.25 * max(taken) + max(taken) - min(taken)

    def on_copy(self) -> None:
        self._debt += ANSWERS_A_COPY
