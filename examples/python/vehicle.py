"""The simple vehicle of docs/protocol.md: one packet at a time, from its oldest report.

It touches no socket or clock. Call `poll` often and send what it gives, and pass each datagram
that arrives to `receive`. The rules that comments cite are the document's.
"""

import random
from collections import deque
from dataclasses import dataclass, field
from itertools import islice
from math import inf

import wire
from handshake import Handshake
from wire import Clock, Grant, Kind, Outcome, Position

FIRST_RETRY_S = 0.4
LONGEST_RETRY_S = 2.0
BETWEEN_HANDSHAKES_S = 0.5
REVOKED_RETRY_S = 3600
MAX_PACKETS_A_TICKET = 65536
MAX_REPORTS_A_TICKET = 32767
MAX_STEPS_A_TICKET = 15
REMEMBERED_PACKETS = 64


@dataclass
class Ticket:
    """A grant in use."""

    grant: Grant
    series: int
    clock: Clock
    opened_at: int | None = None  # the sequence number from which rule 2 let it send reports
    packets_sent: int = 0
    remembered: deque = field(default_factory=lambda: deque(maxlen=REMEMBERED_PACKETS))

    def epoch(self, now):
        return self.clock.epoch_at(now, self.grant.period_s)

    def is_spent(self, now, position):
        reports = 0 if self.opened_at is None else position.next - self.opened_at
        return (
            now >= self.grant.expires
            or self.packets_sent >= MAX_PACKETS_A_TICKET  # rule 7
            or reports + wire.MAX_REPORTS_A_PACKET > MAX_REPORTS_A_TICKET
            or (self.clock.epoch.step - self.grant.clock.epoch.step) % 65536 > MAX_STEPS_A_TICKET
        )


class Vehicle:
    def __init__(self, credentials, held=(), position=None):
        """After a reboot, pass the `held` and `position` that were stored."""
        self.credentials = credentials
        self.held = deque(held)  # not yet acknowledged, oldest first
        self.position = position  # before the oldest report held
        self.revoked = False
        self.mismatches = 0  # rule 4: the application should hear of these
        self.ticket = None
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
        if self.ticket and self.ticket.is_spent(now, self.position):
            self._drop_ticket()
        if now >= max(self._handshake_due, self._hellos.due):
            self._handshake = self._handshake or Handshake(self.credentials)
            self._hellos.sent(now)
            self._may_answer_cookie = True
            return self._handshake.hello()
        if self.ticket and (self.ticket.opened_at is None or self.held) and now >= self._packets.due:
            return self._next_packet(now)
        return None

    def receive(self, datagram, now):
        """Gives a datagram to send at once, or None."""
        kind = wire.kind_of(datagram)
        if kind in (Kind.SHORT_ACK, Kind.LONG_ACK):
            if ack := self.ticket and self.ticket.grant.open_ack(datagram, self.ticket.remembered, now):
                self._on_ack(ack, now)
        elif kind == Kind.EXPIRED:
            self._on_expired(datagram, now)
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
        ticket = self.ticket
        reports = [] if ticket.opened_at is None else wire.one_packet_of(self.held)  # rule 2
        start, is_retry = self.position or Position(), self._held_and_sent > 0
        packet = ticket.grant.seal_packet(ticket.packets_sent, ticket.epoch(now), start, reports, is_retry)
        ticket.packets_sent += 1  # rule 1
        ticket.remembered.append(packet)
        self._held_and_sent = max(self._held_and_sent, len(reports))
        self._packets.sent(now)
        return packet.datagram

    def _on_welcome(self, body, now):
        if body[0] == Outcome.GRANT:
            grant = Grant.parse(body[1:], now)
            opened_at = grant.position.next if grant.position == self.position else None  # rule 2
            self.ticket = Ticket(grant, self.credentials.series, grant.clock, opened_at)
            self.revoked, self._packets = False, Backoff()
            self._end_handshake(now)
        elif body[0] == Outcome.REVOKED:
            self._on_revoked(now)
        elif body[0] == Outcome.BUSY:
            self._hellos.hold(now, wire.number(body[1:3]) / 1000)
        else:
            self._hellos.hold(now, wire.UNKNOWN_OUTCOME_RETRY_S)

    def _on_ack(self, ack, now):
        ticket, packet = self.ticket, ack.answers
        is_latest = packet is ticket.remembered[-1]  # news of one that was sent again calls for no retry
        if ack.clock and packet.epoch.step == ticket.clock.epoch.step:
            ticket.clock = ack.clock
        if ack.outcome == Outcome.SAVED:
            if self._doubted and packet.number >= self._doubted.number:  # forged, or one server's mistake
                self._end_handshake(now)
            self._on_position(ack.position)
        elif ack.outcome == Outcome.REVOKED:
            self._on_revoked(now)
        elif ack.outcome in (Outcome.SUPERSEDED, Outcome.GAP):  # rule 5: it started with the oldest report
            self._drop_ticket()
        elif ack.outcome == Outcome.BUSY and is_latest:
            self._packets.hold(now, ack.retry_s)
        elif ack.outcome == Outcome.STALE and is_latest and ticket.epoch(now) != packet.epoch:
            self._packets = Backoff()

    def _on_position(self, theirs):
        saved, opening = self._match(theirs), self.ticket.opened_at is None
        if saved is not None:  # rule 3
            for _ in range(saved):
                self.held.popleft()
            self._held_and_sent -= saved
            self.position = theirs
        elif opening:  # rule 4
            self.mismatches += self.position is not None
            self.position, self._held_and_sent = theirs, 0
        elif theirs.next >= self.position.next:  # rule 5
            self._drop_ticket()
        if opening:
            self.ticket.opened_at = theirs.next
        if saved or opening:
            self._packets = Backoff()

    def _match(self, theirs):
        """How many held reports lead to their position, or None if no number does."""
        ours = self.position
        if ours is None or not 0 <= theirs.next - ours.next <= self._held_and_sent:
            return None
        saved = theirs.next - ours.next
        return saved if ours.after(*islice(self.held, saved)) == theirs else None

    def _on_expired(self, hint, now):
        ticket = self.ticket
        if not ticket or not ticket.remembered or len(hint) != 10 or self._handshake_due < inf:
            return
        latest = ticket.remembered[-1]
        if hint[1:9] == latest.datagram[-8:] and hint[9] >= ticket.series:
            self._handshake_due, self._doubted = now + random.uniform(0, BETWEEN_HANDSHAKES_S), latest

    def _on_revoked(self, now):
        self.revoked, self._handshake = True, None
        self._drop_ticket()
        self._hellos.hold(now, REVOKED_RETRY_S)

    def _drop_ticket(self):
        self.ticket, self._doubted, self._handshake_due = None, None, 0.0

    def _end_handshake(self, now):
        """Erases the ephemeral key, so that no welcome can be replayed."""
        self._handshake, self._doubted, self._handshake_due = None, None, inf
        self._hellos = Backoff(due=now + BETWEEN_HANDSHAKES_S)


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
