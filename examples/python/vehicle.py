"""The simple vehicle of docs/protocol.md: one packet at a time, from its oldest report.

It touches no socket or clock. Call `poll` often and send what it gives, and pass each datagram
that arrives to `receive`. The rules that comments cite are the document's.
"""

import random
from collections import deque
from dataclasses import dataclass, field
from itertools import islice

import wire
from handshake import Handshake
from wire import Grant, Kind, Outcome

FIRST_RETRY_S = 0.4
LONGEST_RETRY_S = 2.0
BETWEEN_HANDSHAKES_S = 0.5
HOUR_S = 3600


@dataclass
class Key:
    """A grant in use."""

    grant: Grant
    ask_at: float  # when to start asking for the next period's
    packets_sent: int = 0
    collect: bool = False


@dataclass
class Flight:
    """The packet that awaits an answer."""

    key: Key
    number: int
    first: int
    reports: list = field(repr=False)
    tag: bytes


class Vehicle:
    def __init__(self, credentials, held=(), position=None):
        """After a reboot, pass the `held` and `position` that were stored."""
        self.credentials = credentials
        self.held = deque(held)  # not yet acknowledged, oldest first
        self.position = position  # before the oldest report held
        self.revoked = False
        self.mismatches = 0  # rule 4: the application should hear of these
        self.key = None
        self.flight = None
        self._earlier_key = None
        self._later_grant = None
        self._opening = False
        self._held_and_sent = len(self.held)
        self._packets = Backoff()
        self._handshake = None
        self._handshake_due = 0.0
        self._doubted = None  # the packet whose Expired hint made a handshake due
        self._hellos = Backoff()
        self._may_answer_cookie = False

    def push(self, report):
        if not 1 <= len(report) <= wire.MAX_REPORT_BYTES:
            raise ValueError(f"a report is 1 to 1,024 bytes, not {len(report)}")
        self.held.append(report)

    def poll(self, now):
        """The next datagram to send, or None."""
        if self.revoked:
            return None
        if now >= max(self._handshake_due, self._hellos.due):
            self._handshake = self._handshake or Handshake(self.credentials)
            self._hellos.sent(now)
            self._may_answer_cookie = True
            return self._handshake.hello()
        if self._later_grant and now >= self._later_grant.starts:
            grant, self._later_grant = self._later_grant, None
            self._take_grant(grant, now)
        if self.key and (self._opening or self.held or self.key.collect) and now >= self._packets.due:
            return self._next_packet(now)
        return None

    def receive(self, datagram, now):
        """Gives a datagram to send at once, or None."""
        kind = datagram[0] if datagram else None
        if kind == Kind.ACK:
            for key in filter(None, (self.key, self._earlier_key)):
                if ack := key.grant.open_ack(datagram, now):
                    self._on_ack(key, ack, now)
                    break
        elif kind == Kind.EXPIRED:
            self._on_expired(datagram[1:], now)
        elif self._handshake is None:
            pass
        elif kind == Kind.WELCOME:
            if body := self._handshake.open_welcome(datagram):
                self._on_welcome(body, now)
        elif kind == Kind.NEW_KEY:
            if self.credentials.adopt(datagram):
                self._handshake, self._hellos = None, Backoff()
        elif kind == Kind.COOKIE:
            if self._may_answer_cookie and self._handshake.take_cookie(datagram):
                self._may_answer_cookie = False
                return self._handshake.hello()
        return None

    def _next_packet(self, now):
        key = self.key
        reports = [] if self._opening else wire.one_packet_of(self.held)  # rule 2
        first = self.position.next if self.position else 0
        wants_grant = key.collect or (now >= key.ask_at and not self._later_grant)
        packet = key.grant.seal_packet(key.packets_sent, first, reports, wants_grant)
        self.flight = Flight(key, key.packets_sent, first, reports, packet[-16:])
        key.packets_sent += 1  # rule 1
        self._held_and_sent = max(self._held_and_sent, len(reports))
        self._packets.sent(now)
        return packet

    def _on_welcome(self, body, now):
        self._handshake = self._doubted = None
        self._hellos = Backoff(due=now + BETWEEN_HANDSHAKES_S)
        if body[0] == Outcome.SAVED:
            # Acks under the last generation's keys say nothing of the opening position.
            self.key = self._later_grant = None
            self._use(Grant.parse(body[1:], now), now)
            self._opening = True
            self._handshake_due = now + random.uniform(20, 28) * HOUR_S
        elif body[0] == Outcome.BUSY:
            self._hellos.hold(now, wire.number(body[1:3]) / 1000)
        elif body[0] == Outcome.REVOKED:
            self.revoked = True

    def _on_ack(self, key, ack, now):
        flight = self.flight
        answers_flight = flight and flight.key is key and flight.number == ack.answers
        if ack.outcome == Outcome.REVOKED:
            self.revoked = True
        elif ack.outcome == Outcome.SUPERSEDED and key is self.key:
            self._handshake_at(now)
        elif ack.outcome == Outcome.BUSY and answers_flight:
            self._packets.hold(now, ack.retry_s)
        elif ack.position:
            self._on_position(ack.position, now)
            if answers_flight and ack.outcome == Outcome.GAP and flight.reports:
                self._handshake_at(now)  # rule 5
            elif answers_flight and not flight.key.collect:
                self._ready_to_send()
            doubted = self._doubted
            if ack.outcome == Outcome.SAVED and doubted and doubted.key is key:
                if ack.answers >= doubted.number:  # the hint was forged, or one server's mistake
                    self._doubted = self._handshake = None
                    self._handshake_due = now + random.uniform(20, 28) * HOUR_S
        if ack.collect:
            key.collect = True
        if ack.grant:
            key.collect = False
            self._take_grant(ack.grant, now)

    def _on_position(self, theirs, now):
        saved = self._match(theirs)
        if saved is not None:  # rule 3
            for _ in range(saved):
                self.held.popleft()
            self._held_and_sent -= saved
            self.position = theirs
        elif self._opening:  # rule 4
            self.mismatches += self.position is not None
            self.position, self._held_and_sent = theirs, 0
        elif theirs.next >= self.position.next:  # rule 5
            self._handshake_at(now)
        if saved or self._opening:
            self._opening = False
            self._ready_to_send()

    def _match(self, theirs):
        """How many held reports lead to their position, or None if no number does."""
        ours = self.position
        if ours is None or not 0 <= theirs.next - ours.next <= self._held_and_sent:
            return None
        saved = theirs.next - ours.next
        for report in islice(self.held, saved):
            ours = ours.after(report)
        return saved if ours == theirs else None

    def _on_expired(self, echo, now):
        if not self.flight or echo != self.flight.tag:
            return
        if self.flight.key is not self.key:
            self._ready_to_send()
        elif self._handshake_due > now + BETWEEN_HANDSHAKES_S:
            self._handshake_due = now + random.uniform(0, BETWEEN_HANDSHAKES_S)
            self._doubted = self.flight

    def _take_grant(self, grant, now):
        if grant.epoch <= self.key.grant.epoch:  # rule 1
            return
        if grant.starts <= now:
            self._use(grant, now)
        elif not self._later_grant or grant.epoch > self._later_grant.epoch:
            self._later_grant = grant

    def _use(self, grant, now):
        ask_at = now + random.uniform(0.1, 0.5) * (grant.ends - now)
        self._earlier_key, self.key = self.key, Key(grant, ask_at)
        self._packets = Backoff()

    def _handshake_at(self, now):
        self._handshake_due, self._doubted = min(self._handshake_due, now), None

    def _ready_to_send(self):
        self.flight, self._packets = None, Backoff()


@dataclass
class Backoff:
    """When something unanswered may be sent again."""

    due: float = 0.0
    wait_s: float = FIRST_RETRY_S

    def sent(self, now):
        self.due = now + self.wait_s * random.uniform(1, 1.25)
        self.wait_s = min(self.wait_s * 1.5, LONGEST_RETRY_S)

    def hold(self, now, at_least_s):
        self.due = max(self.due, now + at_least_s * random.uniform(1, 1.5))
