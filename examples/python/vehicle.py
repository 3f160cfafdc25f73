"""The simple vehicle of docs/protocol.md: one packet at a time, from its oldest report.

It touches no socket or clock. Call `poll` often and send what it gives, and pass each datagram
that arrives to `receive`. The rules that comments cite are the document's.
"""

import random
from collections import deque
from dataclasses import dataclass, field
from itertools import chain, islice, takewhile
from math import inf, nextafter

import wire
from crowding import CROWDED_RETRY_S, FORGOTTEN_AFTER_S, Crowding
from handshake import Handshake
from inbox import WAITING
from lease import Lease
from path import SHORT_BYTES, Path
from steering import Steering, Way
from wire import Clock, Extra, Grant, KeyId, Kind, Outcome, Position, steps_between

FIRST_RETRY_S = 0.4
LONGEST_RETRY_S = 2.0
BETWEEN_HANDSHAKES_S = 0.5
LONGEST_BETWEEN_HANDSHAKES_S = 4.0  # the rate at which a group goes on granting tickets
EXPIRED_BYTES = 15
OPENING_PACKET_BYTES = 70  # with its extras, and without its report
TIME_BYTES = 6  # the most that a lone report's age adds, and that extra 5 does
REVOKED_RETRY_S = 3600
MAX_PACKETS_A_TICKET = 65536
MAX_REPORTS_A_TICKET = 32767
MAX_STEPS_A_TICKET = 15
ACK_KEY_LIFE_S = 10
REMEMBERED_PACKETS = 64
HANDSHAKE_AFTER_A_LATE_ACK_S = 2
CALM_AFTER_BUSY_S = 2
QUEUED_FROM_S, LONGEST_QUEUE_S = 1, 16  # a longer round trip is mostly queue, which retries would fill
LONGEST_PAUSE_S = 5  # slow answers that come together may only have met a pause
REFUSALS_IN_AN_ELECTION = 2  # a path that gives more may be unable to reach the shard


@dataclass
class Ticket:
    """A grant in use."""

    grant: Grant
    key_id: KeyId  # of the hello that fetched it
    clock: Clock
    opened_at: int | None = None  # the sequence number from which rule 2 let it send reports
    packets_sent: int = 0
    remembered: deque = field(default_factory=lambda: deque(maxlen=REMEMBERED_PACKETS))
    prefaces: deque = field(default_factory=lambda: deque(maxlen=REMEMBERED_PACKETS))
    prefaced: tuple = (-1, Way())  # the last preface to be answered: its sequence number, and its way
    ways: dict = field(default_factory=dict)  # by the numbers of the remembered packets
    had_late_ack: bool = False  # since the last welcome, or the last ack in time
    late: tuple | None = None  # an answer that came before the next hello is made: its packet, and its body
    answered: set = field(default_factory=set)  # the numbers of remembered packets that have had an answer
    told_busy: set = field(default_factory=set)  # the numbers of packets whose Busy has been obeyed

    def epoch(self, now):
        return self.clock.epoch_at(now, self.grant.period_s)

    def advance(self, clock, now):
        """An ack's clock only moves the epoch forward."""

        def order(clock):
            return steps_between(self.grant.clock.epoch, clock.epoch), clock.time_at(now, self.grant.period_s)

        self.clock = max(self.clock, clock, key=order)

    def is_spent(self, now, position):
        reports = 0 if self.opened_at is None else position.next - self.opened_at
        return (
            now >= self.grant.expires
            or self.packets_sent >= MAX_PACKETS_A_TICKET  # rule 7
            or reports + wire.MAX_REPORTS_A_PACKET > MAX_REPORTS_A_TICKET
            or steps_between(self.grant.clock.epoch, self.clock.epoch) > MAX_STEPS_A_TICKET
        )


class Vehicle:
    def __init__(
        self,
        credentials,
        held=(),
        position=None,
        declaration=None,
        hold_s=0,
        urgent=(),
        inbox=None,
        urgent_end=None,
        newest=None,
        addresses=None,
        book=None,
    ):
        """After a reboot, pass the `held`, `urgent`, `urgent_end`, `newest` and `position` that were stored.

        A declaration is 16 bits. A report may wait `hold_s` for others to share its packet.
        With an `inbox`, it takes commands. Given how many `addresses` the group has, it steps round a dead
        path: send each datagram by the `way` that it has just then.
        With an address `book`, it fetches the list.
        """
        self.credentials = credentials
        self.held = deque(held)  # not yet acknowledged, oldest first
        self.urgent = deque(urgent)  # likewise, and they go first
        self._urgent_was_sent = bool(self.urgent)  # the oldest of them
        self.urgent_end = urgent_end  # where it was last sent to end. Store it before sending a packet
        self.newest = newest  # the sequence number and time of the last that was saved
        made = (getattr(report, "made", -inf) for report in chain(self.held, self.urgent))
        self._last_made = max([newest[1] if newest else -inf, *made])
        self.position = position  # before the oldest report held
        self.revoked = False
        self.mismatches = 0  # rule 4: the application should hear of these
        self.group_was_behind = False  # at the last of them, so it had lost reports and has been told
        self.extras = deque(maxlen=REMEMBERED_PACKETS)  # the application's, from acks; the oldest are dropped
        self.inbox, self.book = inbox, book
        self._asked = deque(maxlen=REMEMBERED_PACKETS)  # the inbox's packets, each with its request
        self.ticket = None
        self._declares = (
            [] if declaration is None else [Extra(wire.DECLARATION, declaration.to_bytes(2, "big"))]
        )
        self._hold_s, self._hold_ends = hold_s, inf
        self._kept_back = 0  # how many of the newest reports wait for that
        self._first_retry_s = FIRST_RETRY_S
        self._path = Path()
        self._lease = Lease()
        self._steering = Steering(addresses, self._lease) if addresses else None
        self._ended_key = None  # the handshake key that a hint has said is replaced
        self._queued_s = self._queued_at = 0.0  # the last round trip, and when it ended
        self._is_requests_turn = self._is_searching = False
        self.way = self._hello_way = Way()
        self._retries, self._copy_at = 0, inf
        self._refusals = 0  # since the last grant or Saved
        self._in_flight = None  # the latest packet, until there is news of it
        self._quiet_until = 0.0  # as Busy asked. Nothing cuts it short
        self._held_and_sent = len(self.held)
        self._packets = Backoff()
        self._crowding = Crowding()
        self._crowded_until = 0.0  # a new report cuts it short
        self._follows_silence = False
        self._handshake = None
        self._handshake_due = self._handshake_began = 0.0
        self._doubted = None  # the packet whose Expired hint made a handshake due
        self._hellos = Backoff()
        self._between_handshakes_s = BETWEEN_HANDSHAKES_S
        self._may_answer_cookie = self._may_heed_busy = False

    def push(self, report, urgent=False, now=None):
        """Given `now`, the group learns when it was made. Use a clock that is never set forward."""
        if not 1 <= len(report) <= wire.MAX_REPORT_BYTES:
            raise ValueError(f"a report is 1 to 1,024 bytes, not {len(report)}")
        if now is not None:
            report = wire.Dated(report)
            report.made = self._last_made = max(
                now, nextafter(self._last_made, inf)
            )  # which keeps their order
        (self.urgent if urgent else self.held).append(report)
        self._kept_back += self._hold_s > 0
        self._crowded_until = 0.0
        if urgent:
            self.send_now()

    def send_now(self):
        self._kept_back, self._hold_ends = 0, inf

    def due(self):
        """How many reports wait only for the group."""
        return len(self.held) - self._kept_back + len(self.urgent)

    def oldest_is_too_long(self):
        """Whether the path seems too narrow for the oldest report, which the application should hear of."""
        return bool(self.held) and wire.PACKET_OVERHEAD_BYTES + len(self.held[0]) > self._path.guess

    def poll(self, now):
        """The next datagram to send, or None."""
        if self._kept_back:
            self._hold_ends = min(self._hold_ends, now + self._hold_s)
        if now >= self._hold_ends:
            self.send_now()
        if self.ticket and (self.ticket.is_spent(now, self.position) or self._must_fence(now)):
            self._drop_ticket()
        if now >= max(self._handshake_due, self._hellos.due):
            if self._steering and not self._handshake:  # so that it hears of a new root
                self._steering.try_home()
            if not self._handshake:
                self._handshake, self._handshake_began = Handshake(self.credentials), now
            self._hello_way = self._steer(self._hellos.count, now)
            self._hellos.sent(now, at_least_s=self._least_wait_s())
            self._may_answer_cookie = self._may_heed_busy = True
            return self._handshake.hello()
        has_work = self.ticket and (self.ticket.opened_at is None or self.due() or self._request())
        if has_work and now >= max(
            min(self._packets.due, self._copy_at), self._quiet_until, self._crowded_until
        ):
            if self._steering and self._steering.is_home_dark() and self.ticket.opened_at is not None:
                if isinstance(first := self._steering.before_a_packet(now), Way):
                    return self._probe(first, now)
                if now < first:
                    return None
            return self._next_packet(now)
        return None

    def receive(self, datagram, now, way=None):
        """Gives a datagram to send at once, or None. `way` is the one that this came by, if that is known."""
        kind = wire.kind_of(datagram)
        if kind in (Kind.SHORT_ACK, Kind.LONG_ACK):
            ack = self.ticket and self.ticket.grant.open_ack(datagram, self.ticket.remembered, now)
            if ack:
                self._on_packet_answered(ack.answers, now)
            if (
                ack
                and ack.outcome not in (Outcome.BUSY, Outcome.GAP)
                and not self._believes(ack.answers, way, now)
            ):
                return None
            if ack and ack.answers in self.ticket.prefaces:
                self.ticket.prefaces.remove(ack.answers)
                if self.ticket.prefaced[0] <= ack.answers.first:
                    self.ticket.prefaced = ack.answers.first, self.ticket.ways[ack.answers.number]
                    self._packets, self._in_flight = Backoff(wait_s=self._first_retry_s), None
            if ack and now <= ack.answers.ack_key_ends:
                self._on_ack(ack, now)
                return self._list_request(now) if ack.outcome == Outcome.SAVED else None
            if ack:
                self._on_late_ack(ack, now)
        elif kind == Kind.MAIL:
            self._on_mail(datagram, way, now)
        elif kind == Kind.LIST and self.book:
            self.book.on_reply(datagram, self.credentials.handshake_key)
        elif kind == Kind.EXPIRED:
            self._on_expired(datagram, now)
        elif self._handshake is None:
            pass
        elif kind == Kind.WELCOME:
            way = way or self._hello_way
            is_doubted = self._lease.has_objection(now) and self._handshake.key_id == self._ended_key
            if not (way.address and is_doubted) and (body := self._handshake.open_welcome(datagram)):
                if body[0] == Outcome.GRANT:
                    self._lease.on_welcome()
                    self._queued_s = min(self._queued_s, now - self._handshake_began)
                    if not way.address:
                        self._lease.on_home_round_trip(now - self._handshake_began)
                self._on_answer(way, now)
                self._on_welcome(body, now)
                return self._list_request(now) if body[0] == Outcome.GRANT else None
        elif kind == Kind.NEW_KEY:
            if (offered := self._handshake.offered_key(datagram)) and self.credentials.adopt(offered):
                self._handshake, self._hellos = None, Backoff()
        elif kind == Kind.COOKIE:
            if self._may_answer_cookie and self._handshake.take_cookie(datagram):
                self._may_answer_cookie = False
                self.way = self._hello_way = way or self._hello_way  # it is good only for that port
                return self._handshake.hello()
        return None

    def set_addresses(self, count: int) -> None:
        """Call it whenever the list of addresses changes."""
        self._steering, self._hello_way = Steering(count, self._lease), Way()

    def _list_request(self, now: float) -> bytes | None:
        if request := self.book and self.book.request(self.credentials.handshake_key, now):
            self._steer(0, now)
        return request

    def _steer(self, retries: int, now: float) -> Way:
        if self._steering:
            self.way = self._steering.way(retries, now, self._refusals > REFUSALS_IN_AN_ELECTION)
        return self.way

    def _on_answer(self, way: Way, now: float) -> None:
        self._retries, self._copy_at = -1, inf
        if self._steering:
            self._steering.on_answer(way, now)

    def _on_packet_answered(self, packet: wire.Packet, now: float) -> None:
        self._on_answer(self.ticket.ways.get(packet.number, self.way), now)
        if packet.number not in self.ticket.answered:  # A replay says nothing of the way.
            self.ticket.answered.add(packet.number)
            is_a_queue = self._queued_s > QUEUED_FROM_S and now >= self._queued_at + QUEUED_FROM_S
            is_a_queue &= packet.number == max(self.ticket.answered)  # Paused servers answer in no order.
            most_s = LONGEST_QUEUE_S if is_a_queue else max(LONGEST_PAUSE_S, self._queued_s)
            self._queued_s, self._queued_at = min(now - sent_at(packet), most_s), now
            if self._in_flight and (wait_s := self._least_wait_s()):
                is_late = now > packet.ack_key_ends  # so it is a welcome that will say what is left to send
                since = now + HANDSHAKE_AFTER_A_LATE_ACK_S if is_late else sent_at(self._in_flight)
                self._packets.due = max(self._packets.due, since + wait_s)

    def _least_wait_s(self) -> float:
        """A retry that went sooner would only join the queue that its first try is still in."""
        return self._queued_s * random.uniform(1.25, 1.5) if self._queued_s > LONGEST_RETRY_S else 0

    def _believes(self, packet: wire.Packet, came_by: Way | None, now: float) -> bool:
        """Whether an answer may be acted on, since no removed server can have made it."""
        if not self._steering or not self._steering.has_further():
            return True
        ways = self.ticket.ways
        unsaved = (it for it in self.ticket.remembered if it.number >= packet.number)
        is_from_home = not came_by.address if came_by else not any(ways[it.number].address for it in unsaved)
        went_home = not ways.get(packet.number, self.way).address
        if self._lease.believes(sent_at(packet), went_home and is_from_home, now):
            return True
        if packet is self._in_flight and not went_home:  # The radio works, so home is asked now.
            self._packets, self._in_flight = Backoff(wait_s=self._first_retry_s), None
        return False

    def _probe(self, way: Way, now: float) -> bytes:
        """An empty packet that gives home its chance to object. Nothing waits for its answer."""
        self.way = way
        return self._seal(self.position, [], True, [], now).datagram

    def _seal(self, start, reports, is_retry, extras, now):
        ticket = self.ticket
        packet = ticket.grant.seal_packet(
            ticket.packets_sent, ticket.epoch(now), start, reports, is_retry, extras, now
        )._replace(ack_key_ends=now + ACK_KEY_LIFE_S)
        ticket.packets_sent += 1  # rule 1
        ticket.remembered.append(packet)
        ticket.ways[packet.number] = self.way
        ticket.ways.pop(packet.number - REMEMBERED_PACKETS, None)
        ticket.answered.discard(packet.number - REMEMBERED_PACKETS)
        return packet

    def _next_packet(self, now):
        ticket = self.ticket
        self._follows_silence = self._in_flight is not None
        self._retries = self._retries + 1 if self._in_flight else 0
        is_copy = now < self._packets.due
        if is_copy:
            self._steering.on_copy()
        elif self._in_flight:
            if not self._is_searching:
                self._path.on_loss(len(self._in_flight.datagram), now)
            self._queued_s /= 2
        elif now > self._queued_at + FORGOTTEN_AFTER_S:
            self._queued_s = 0
        counts, least_s = True, 0.0
        if self._steering:
            moves_on = self._refusals > REFUSALS_IN_AN_ELECTION
            is_pinned = (
                self._path.is_testing and self._steering.is_home_dark()
            )  # a dark address shows nothing
            self.way, counts = self._steering.packet_way(self._retries * (not is_pinned), now, moves_on)
            least_s = self._lease.patience_s() * (self._steering.has_further() and not self.way.address)
        is_requests_turn = self._is_requests_turn and self._request() and not self.urgent
        self._is_requests_turn, self._is_searching = False, not (counts or self.urgent)
        start, extras, sent = self.position or Position(), [], 0
        if ticket.opened_at is None:  # rule 2
            reports, extras = self._opening_report(now), self._opening_extras()
            start, is_urgent = ticket.grant.position if reports else start, bool(reports)
        elif is_requests_turn or self._is_searching:
            reports, is_urgent = [], False
        else:
            reports, is_urgent = self._reports(now)
            sent = len(reports) - is_urgent
            if reports and not is_urgent:
                extras = self._overtaken_by(start.next + sent - 1, reports[-1])
        has_place, preface = is_urgent, []
        if ticket.opened_at is not None and len(reports) == 1 and ticket.prefaced != (start.next, self.way):
            preface = self._preface(start.next, reports[0], is_urgent, now)
        if preface:  # The report counts as sent, so that no other takes its place.
            reports, extras, is_urgent = [], preface, False
        may_ask = ticket.opened_at is not None and (is_requests_turn or not self.due())
        request = self._request() if may_ask else []
        extras = extras or request
        is_retry = self._held_and_sent > 0 or self._urgent_was_sent or ticket.opened_at is None
        self._urgent_was_sent |= has_place
        packet = self._seal(start, reports, is_retry, extras, now)
        if is_urgent:
            self.urgent_end = packet.end
        if preface:
            ticket.prefaces.append(packet)
        if request:
            self._asked.append((packet, request))
        self._in_flight = packet
        self._held_and_sent = max(self._held_and_sent, sent)
        self._packets.sent(now, is_copy, max(least_s, self._least_wait_s()))
        self._copy_at = inf
        is_calm = self._packets.count == 1 and now > self._quiet_until + CALM_AFTER_BUSY_S
        is_calm &= self._queued_s <= QUEUED_FROM_S
        if self._steering and is_calm and sent >= self.due() - len(self.urgent) and not request:
            self._copy_at = now + max(self._steering.copy_after_s(self._retries), least_s)
        if sent and sent >= self.due() and not self.urgent and self._crowding.is_crowded(now):
            self._crowded_until = now + CROWDED_RETRY_S * random.uniform(1, 1.25)
        return packet.datagram

    def _request(self) -> list[Extra]:
        return [Extra(*extra) for extra in self.inbox.request()] if self.inbox else []

    def _on_mail(self, datagram, way, now):
        for packet, request in self._asked if self.ticket else ():
            if request == self._request() and (body := self.ticket.grant.open_mail(datagram, packet)):
                break
        else:
            return
        self._on_packet_answered(packet, now)
        if not self._believes(packet, way, now):
            return
        if now <= packet.ack_key_ends:
            self._believe_mail(body)
        else:
            self._doubt(packet, body, now)

    def _believe_mail(self, body: bytes) -> None:
        self._asked.clear()
        self._in_flight, trusted = None, self.credentials.handshake_key
        if self.inbox.on_reply(body, self.credentials.session, (trusted.root, trusted.successor)):
            self._packets = Backoff(wait_s=self._first_retry_s)

    def _opening_extras(self) -> list[Extra]:
        if self.position is None or self.position.next == 0:
            return self._declares
        return [*self._declares, Extra(wire.ACKNOWLEDGED, bytes(self.position))]

    def _overtaken_by(self, seq, report):
        if not self.newest or not self.ticket.grant.features & wire.AGES:
            return []
        is_older = isinstance(report, wire.Dated) and report.made <= self.newest[1]
        return [Extra(wire.OVERTAKEN_BY, (seq - self.newest[0]).to_bytes(4, "big"))] if is_older else []

    def _preface(self, seq: int, sent: bytes, is_urgent: bool, now: float) -> list[Extra]:
        """What must go ahead of a report whose packet has no room for its time."""
        report = (self.urgent if is_urgent else self.held)[0]
        if isinstance(sent, wire.Dated) or not self.ticket.grant.features & wire.AGES:
            return []
        places = b"".join(it.value for it in self._overtaken_by(seq, report)) or bytes(4)
        making = wire.age_of(report, now).to_bytes(4, "big") + places
        return [Extra(wire.PREFACE, making)] if any(making) else []

    def _opening_report(self, now):
        """Rule 9 lets an urgent report open a ticket, from a position that the held reports lead to."""
        at = self.ticket.grant.position
        if not self.urgent or self._match(at) is None or at == self.urgent_end:
            return []
        if self._match(at.after(self.urgent[0])) is not None:  # an older packet has the same bytes there
            return []
        if self.urgent_end and self._match(self.urgent_end) is not None:  # only that end says whose it is
            return []
        fits = OPENING_PACKET_BYTES + len(self.urgent[0]) <= self._path.max_bytes(now)
        return [self.urgent[0]] if fits else []

    def _one_packet_of(self, count, now, *more):
        added = TIME_BYTES * bool(self.newest)
        reports = self.ticket.grant.one_packet_of(
            chain(islice(self.held, count), more), self._path.max_bytes(now) - added, now
        )
        if len(reports) != 1:
            return reports
        bare = wire.PACKET_OVERHEAD_BYTES + len(reports[0])
        added += TIME_BYTES * bool(wire.age_of(reports[0], now))
        if self._path.is_tight(bare, added, now):  # it goes without its time, sooner than not at all
            reports, added = [bytes(reports[0])], 0
        return [] if self._path.is_testing and bare + added > SHORT_BYTES else reports

    def _reports(self, now):
        """What the next packet carries, and whether the last of that is urgent."""
        if not self.urgent:
            return self._one_packet_of(self.due(), now), False
        if not self._urgent_was_sent:
            ahead = max(self._made_before_urgent(), self._held_and_sent)
            reports = self._one_packet_of(ahead, now, self.urgent[0])
            if len(reports) > ahead:
                return reports, True
        reports = self._one_packet_of(self._held_and_sent, now, self.urgent[0])  # rule 9
        return reports, len(reports) > self._held_and_sent

    def _made_before_urgent(self) -> int:
        """A packet's last report is taken for its newest, so only these may go ahead of the urgent one."""
        made, due = getattr(self.urgent[0], "made", inf), islice(self.held, len(self.held) - self._kept_back)
        return sum(1 for _ in takewhile(lambda report: getattr(report, "made", -inf) <= made, due))

    def _must_fence(self, now):
        """Whether more than a packet of reports that were sent before would hold an urgent one up."""
        waits = self.urgent and self.ticket.opened_at is not None
        return waits and len(self._one_packet_of(self._held_and_sent, now)) < self._held_and_sent

    def _on_welcome(self, body, now):
        if body[0] == Outcome.GRANT:
            self._refusals = 0
            grant = Grant.parse(body[1:], now)
            if self.book:
                self.book.on_welcome(grant.list_serial, self.credentials.handshake_key)
            if self._take_late_answer(grant) or self._take_as_ack(grant, now):
                self._end_handshake(now)
                return
            if self.urgent and self.position is None:
                self.position, self._held_and_sent = grant.position, 0
            is_open = grant.position == self.position and not self._declares and not self.urgent  # rule 2
            self.ticket = Ticket(
                grant, self._handshake.key_id, grant.clock, grant.position.next if is_open else None
            )
            self.revoked, self._packets, self._in_flight = False, Backoff(), None
            self._end_handshake(now)
        elif body[0] == Outcome.REVOKED:
            self._on_revoked(now)
        elif self._may_heed_busy:  # once a hello, since it can be replayed
            self._may_heed_busy = False
            is_busy = body[0] == Outcome.BUSY
            self._hellos.hold(now, wire.number(body[1:3]) / 1000 if is_busy else wire.UNKNOWN_OUTCOME_RETRY_S)

    def _on_late_ack(self, ack: wire.Ack, now: float) -> None:
        """Rule 8: it may be forged, so it is only a hint to handshake."""
        self._path.on_answer(len(ack.answers.datagram), False, now)
        if ack.outcome not in (Outcome.BUSY, Outcome.GAP):
            self.ticket.had_late_ack = True
            is_opening = ack.outcome == Outcome.SAVED and self.ticket.opened_at is None
            self._doubt(ack.answers, ack.position if is_opening else None, now)
        if self.inbox and any(extra.type == WAITING for extra in ack.extras):
            self.inbox.is_waiting = True

    def _doubt(self, packet: wire.Packet, answer: bytes | Position | None, now: float) -> None:
        if answer is not None and self._handshake is None:
            self.ticket.late = (packet, answer)
        if self._handshake_due == inf:
            self._handshake_due, self._doubted = now + HANDSHAKE_AFTER_A_LATE_ACK_S, packet

    def _take_late_answer(self, grant: Grant) -> bool:
        """Believes it if the welcome shows that its key had not been replaced, and says whether it did."""
        ticket = self.ticket
        if not ticket or not ticket.late:
            return False
        (packet, answer), ticket.late = ticket.late, None
        if ticket.key_id != self._handshake.key_id or packet.epoch != grant.clock.epoch:
            return False
        if isinstance(answer, Position):
            if ticket.opened_at is not None or answer != grant.position:
                return False
            ticket.had_late_ack = False
            self._on_position(answer)
        elif (packet, self._request()) in self._asked:
            self._believe_mail(answer)
        return True

    def _take_as_ack(self, grant: Grant, now: float) -> bool:
        """Erases by a welcome's position, and keeps the old ticket. Says whether that got it any further."""
        ticket, theirs = self.ticket, grant.position
        if not ticket or not ticket.had_late_ack or ticket.key_id != self._handshake.key_id:
            return False
        ticket.had_late_ack = False
        ticket.advance(grant.clock, now)
        if self.position is None:
            self.position, self._held_and_sent = theirs, 0
        saved = self._erase_up_to(theirs)
        # A welcome fences nothing off, so all that has been sent keeps its place.
        if saved is not None and ticket.opened_at is None and not self._urgent_was_sent:
            ticket.opened_at = ticket.grant.position.next
            return True
        return bool(saved) and ticket.opened_at is not None

    def _on_ack(self, ack, now):
        ticket, packet = self.ticket, ack.answers
        ticket.had_late_ack = False
        is_latest = packet is self._in_flight  # news of one that was sent again calls for no retry
        if is_latest:
            self._in_flight = None
        is_news = not self._steering or self._steering.home_misses < 2  # of the radio, and not of a dark home
        self._crowding.on_answer(is_latest and self._follows_silence and is_news, now)
        self._crowded_until = 0.0
        round_trip_s = now - sent_at(packet)
        self._first_retry_s = min(max(FIRST_RETRY_S, 2 * round_trip_s), LONGEST_RETRY_S)  # on a slow radio
        if self._steering:
            self._steering.on_round_trip(round_trip_s)
        self._path.on_answer(len(packet.datagram), ack.says_overloaded(), now)
        self.extras.extend(extra for extra in ack.extras if extra.type >= wire.FIRST_APPLICATION_EXTRA)
        if self.inbox and any(extra.type == WAITING for extra in ack.extras):
            self.inbox.is_waiting = True
        if ack.clock:
            ticket.advance(ack.clock, now)
        if ack.outcome == Outcome.SAVED:
            self._refusals = 0
            if self._doubted and packet.number >= self._doubted.number:  # forged, or one server's mistake
                self._end_handshake(now)
            self._on_position(ack.position)
        elif ack.outcome == Outcome.REVOKED:
            self._on_revoked(now)
        elif ack.outcome in (Outcome.SUPERSEDED, Outcome.GAP):  # rule 5: it started with the oldest report
            self._drop_ticket()
        elif ack.outcome == Outcome.BUSY and packet.number not in ticket.told_busy:
            ticket.told_busy.add(packet.number)
            self._refusals += 1
            self._quiet_until = max(self._quiet_until, now + ack.retry_s * random.uniform(1, 1.5))
        elif ack.outcome == Outcome.STALE:
            if ack.clock and packet.epoch.is_ahead_of(ack.clock.epoch):  # only a welcome puts the epoch back
                self._drop_ticket()
            elif is_latest and ticket.epoch(now) != packet.epoch:
                self._packets = Backoff()

    def _on_position(self, theirs):
        opening = self.ticket.opened_at is None
        if self._erase_up_to(theirs) is not None:
            pass
        elif opening:  # rule 4
            if self.position is not None:
                self.mismatches += 1
                self.group_was_behind = theirs.next <= self.position.next
            self.position, self._held_and_sent, self.newest = theirs, 0, None
        elif theirs.next >= self.position.next:  # rule 5
            self._drop_ticket()
        if opening:
            self._urgent_was_sent &= theirs == self.ticket.grant.position  # rule 9: or else it is fenced off
            self.ticket.opened_at, self._held_and_sent = theirs.next, 0
            self._packets, self._in_flight = Backoff(wait_s=self._first_retry_s), None

    def _erase_up_to(self, theirs: Position) -> int | None:
        """Rule 3. Says how many reports it erased, or None if the position does not match."""
        may_be_urgent = self._urgent_was_sent and (theirs == self.urgent_end or self._match(theirs) is None)
        saved = self._match(theirs, self.urgent[0]) if may_be_urgent else None
        if is_urgent := saved is not None:
            self.newest = (theirs.next - 1, getattr(self.urgent.popleft(), "made", -inf))
            self.urgent_end, self._urgent_was_sent = None, False
        elif (saved := self._match(theirs)) is None:
            return None
        for _ in range(saved):
            self.held.popleft()
        self._held_and_sent -= saved
        self.position = theirs
        if saved or is_urgent:
            self._packets, self._in_flight = Backoff(wait_s=self._first_retry_s), None
            self._between_handshakes_s = BETWEEN_HANDSHAKES_S
            self._is_requests_turn = True  # or it would never come, on a link that reports keep busy
        return saved + is_urgent

    def _match(self, theirs, *last):
        """How many held reports, followed by any `last`, lead to their position, or None."""
        ours = self.position
        if ours is None or not 0 <= (saved := theirs.next - ours.next - len(last)) <= self._held_and_sent:
            return None
        return saved if ours.after(*islice(self.held, saved), *last) == theirs else None

    def _on_expired(self, hint, now):
        if not self.ticket or len(hint) != EXPIRED_BYTES:
            return
        packet = next((it for it in self.ticket.remembered if it.datagram[-8:] == hint[1:9]), None)
        if not packet or self.ticket.key_id.is_after(KeyId.parse(hint[9:])):
            return
        if self._handshake_due == inf:
            self._handshake_due, self._doubted = now + random.uniform(0, BETWEEN_HANDSHAKES_S), packet
        if self._steering and self._steering.has_further():  # a thief there could forge the ack
            self._doubted = None
            if KeyId.parse(hint[9:]).is_after(self.ticket.key_id):
                self._lease.on_objection(now)
                self._ended_key, self.ticket = self.ticket.key_id, None

    def _on_revoked(self, now):
        self.revoked, self._handshake = True, None
        self._drop_ticket()
        self._hellos.hold(now, REVOKED_RETRY_S)

    def _drop_ticket(self):
        self.ticket, self._doubted, self._handshake_due = None, None, 0.0

    def _end_handshake(self, now):
        """Erases the ephemeral key, so that no welcome can be replayed."""
        self._handshake, self._doubted, self._handshake_due = None, None, inf
        self._hellos = Backoff(due=now + self._between_handshakes_s)
        self._between_handshakes_s = min(2 * self._between_handshakes_s, LONGEST_BETWEEN_HANDSHAKES_S)


def sent_at(packet: wire.Packet) -> float:
    return packet.ack_key_ends - ACK_KEY_LIFE_S


@dataclass
class Backoff:
    """When something unanswered may be sent again."""

    due: float = 0.0
    wait_s: float = FIRST_RETRY_S
    count: int = 0  # of tries, but for early copies

    def sent(self, now, is_copy=False, at_least_s=0):
        self.due = now + max(self.wait_s * random.uniform(1, 1.25), at_least_s)
        if not is_copy:
            self.wait_s, self.count = min(self.wait_s * 1.5, LONGEST_RETRY_S), self.count + 1

    def hold(self, now, at_least_s):
        self.due = max(self.due, now + at_least_s * random.uniform(1, 1.5))
