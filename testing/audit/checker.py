"""Judges a record against each promise.

Each check yields one (held, evidence) pair for every case that it examines.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from functools import cached_property
from itertools import accumulate, pairwise
from math import inf
from os.path import commonprefix

from copies import lacks_only_others
from group import shard_of
from record import (
    Abandoned,
    Answered,
    BlackedOut,
    Calm,
    Disks,
    Fault,
    Fed,
    Found,
    Granted,
    Held,
    History,
    Homed,
    Made,
    Paused,
    Queried,
    Read,
    Refused,
    Rekeyed,
    Retained,
    Revoked,
    Sent,
    Split,
    Tried,
    Verdict,
    Welcomed,
)
from wire import CLOCK_BYTES, DETAILS_BYTES, Outcome, Position

SPOILER = b"lost in a restore"
MAX_UNSEEN_ACKS = 2**18
OLD_KEY_LIMIT_S = 10
# From docs/health.md: how old the evidence for `healthy` may be. An archive's is older.
EVIDENCE_AGE_S, ARCHIVE_EVIDENCE_AGE_S = 8, 35
FAULT_TAKES_S = 2  # from being noted to being in force
ACK_TIMEOUT_S = 15  # several of a vehicle's longest waits between tries
# From docs/health.md: for how long refusals go on before `status` names them.
BUSY_NAMED_AFTER_S, REFUSED_QUERIES_NAMED_AFTER_S = 3, 10
STATUS_LAG_S = 3  # for a server's word to reach the one that is asked, and a refusal to reach us
STILL_AFTER_S = 2  # since `status` is right to say `healthy` as soon as they end
FIRST_BUSY_S, LONGEST_BUSY_S = 3, 40  # it grows by a third of the overload's length
NORMAL_WAIT_S, NORMAL_SHARE = 1, 0.9  # not all, since the attacker withholds packets and vehicles reboot
SHORT_ACK_BYTES, BARE_LONG_ACK_BYTES = 29, 32


class Checker:
    def __init__(self, record):
        self.record = record

    def saved(self):
        """Every position in any ack lies on the history that is left at the end."""
        for answer in self.positions:
            position, chain = answer.ack.position, self.chains.get(answer.session)
            at, spoilt_chain = self.spoilings.get(answer.session, (inf, None))
            chain = spoilt_chain if answer.at >= at else chain
            if chain:
                yield chain[position.next : position.next + 1] == [position], ("lost or altered", answer)

    def three_disks(self):
        """After a blackout, each session's last acknowledged report is on 3 disks in 2 sites."""
        for disks in self.record[Disks]:
            last_acked = defaultdict(Position)
            for answer in self.positions:
                if answer.at < disks.at:
                    last_acked[answer.session] = max(last_acked[answer.session], answer.ack.position)
            for session, acked in last_acked.items():
                held = {host: holds.get(session, Held()) for host, holds in disks.holds.items()}
                listed = [shard for it in held.values() for shard in it.shards]
                # A disk that is ahead may end in reports that never committed, so its hash says nothing.
                copies = [
                    host
                    for host, it in held.items()
                    if (it.end == acked or it.end.next > acked.next)
                    and (
                        it.first < max(acked.next, 1) or lacks_only_others(it.shards, acked.next - 1, listed)
                    )
                ]
                enough = len(copies) >= 3 and len({disks.sites[host] for host in copies}) >= 2
                yield enough, (f"session {session} was acknowledged at {acked}, but the disks held", held)

    def at_most_once(self):
        """One ack at most claims to have saved a number, and the history has that packet's report there."""
        claims = {}
        for answer in self.positions:
            packet = self.copies[answer.ticket, answer.ack.answers.number][0]
            history = self.histories.get(answer.session)
            for seq in answer.ack.saved_now:
                earlier = claims.setdefault((answer.session, seq), answer)
                yield earlier is answer, ("accepted twice", earlier, answer)
                offered = dict(enumerate(packet.reports, packet.first)).get(seq)
                if history is not None and history[seq : seq + 1] != [offered]:
                    yield False, (f"the history has another report at {seq}", packet, answer)
        # An unsafe recovery may give a number out again, but until it came there was only one log.
        for loss in self.record[Abandoned]:
            until_then = {number: claim for number, claim in claims.items() if claim.at <= loss.began}
            for answer in (answer for answer in self.positions_ever if is_forfeit(answer, loss)):
                for seq in answer.ack.saved_now:
                    earlier = until_then.setdefault((answer.session, seq), answer)
                    yield earlier is answer, ("accepted twice", earlier, answer)

    def exactly_what_was_sent(self):
        """A history holds only what was sent for each place; an honest vehicle's is all that it made."""
        offered = {
            (p.session, *report) for p in self.record[Sent] for report in enumerate(p.reports, p.first)
        }
        made = defaultdict(list)
        for event in self.record[Made]:
            made[event.session].append(event.report)
        for history in self.record[History]:
            session, reports = history.session, self.histories[history.session]
            for seq, report in enumerate(reports):
                yield (session, seq, report) in offered, (f"session {session} never sent what is at {seq}",)
            expected = made[session] if history.drained else made[session][: len(reports)]
            if expected and shard_of(session) in self.abandoned_shards:
                yield (
                    self.only_forfeits_missing(session, reports, expected),
                    (f"session {session} lost more",),
                )
            elif expected and reports != expected:
                yield (
                    False,
                    (f"session {session} made {len(expected)} reports, and has {len(reports)} that differ",),
                )

    def nonces(self):
        """No ack's nonce recurs, even under another key. Nor does a range, or a welcome's ephemeral key."""
        seen, ranges, owners = {}, {}, {}
        # Any other address may be a router's, or an anycast one.
        servers = {it.by for it in self.record[Read]} | {
            host for it in self.record[Fault] for host in it.hosts
        }
        for answer in self.record[Answered]:
            earlier = seen.setdefault(answer.ack.nonce, answer)
            yield earlier is answer, ("one nonce twice", earlier, answer)
            # A second process would count from a random start of its own, under other salts.
            nonce = answer.ack.nonce
            earlier, ranges[nonce[:6]] = ranges.get(nonce[:6], answer), answer
            step = int.from_bytes(nonce[6:9], "big") - int.from_bytes(earlier.ack.nonce[6:9], "big")
            is_near = min(step % 2**24, -step % 2**24) <= MAX_UNSEEN_ACKS
            is_new = seen.setdefault(nonce[:9], answer) is answer
            is_its_own = answer.by not in servers or owners.setdefault(nonce[:6], answer.by) == answer.by
            yield is_near and is_new and is_its_own, ("one range granted twice", earlier, answer)
        for welcome in self.record[Welcomed]:
            earlier = seen.setdefault(welcome.ephemeral_key, welcome)
            yield earlier is welcome, ("one ephemeral key twice", earlier, welcome)

    def old_keys(self):
        """A packet that no server could see until 10 s after its key was replaced gets nowhere."""
        for age_s, packet, accepted in self.late_packets:
            if age_s > OLD_KEY_LIMIT_S:
                yield not accepted, (f"accepted {age_s:.2f} s after its key was replaced", packet, accepted)

    def fencing(self):
        """A later handshake ends every key of a ticket, and a blackout every key of the steps before it."""
        for packet, dead_since in self.fenced_packets:
            accepted = self.accepted.get((packet.ticket, packet.number))
            yield not accepted, (f"its key had been dead since {dead_since:.2f}", packet, accepted)

    def generations_last(self):
        """No failover or restart makes a shard forget a session's latest handshake."""
        latest = defaultdict(Highest)
        welcomed_at = {grant.ticket: grant.at for grant in self.record[Granted]}
        for ticket, at in welcomed_at.items():
            latest[self.grants[ticket].session].add(at, at)
        for answer in self.record[Answered]:
            sent = self.copies[answer.ticket, answer.ack.answers.number][0]
            if (
                self.committed_at.get(answer.ticket, inf) < sent.at
                and latest[answer.session].before(answer.at) == welcomed_at[answer.ticket]
                and shard_of(answer.session) not in self.abandoned_shards
            ):
                yield answer.ack.outcome != Outcome.SUPERSEDED, ("superseded by nothing", answer)

    def queries(self):
        """An answer is the history, in order and unbroken, up to all that was acknowledged or read before."""
        read_before = defaultdict(Highest)
        for read in sorted(self.reads, key=lambda read: read.at):
            read_before[read.session].add(read.at, read.end)
        for read in self.reads:
            known = max(
                self.acknowledged[read.session].before(read.began),
                read_before[read.session].before(read.began),
            )
            seqs = [seq for seq, _ in read.reports]
            history = self.histories.get(read.session)
            if read.end < known:
                problem = f"stale: {known} were known to be saved"
            elif seqs != list(range(read.first, read.first + len(seqs))):
                problem = "a gap, or out of order"
            elif len(seqs) < min(read.end - read.first, read.limit or read.end):
                problem = "stops short"
            elif history is not None and [r for _, r in read.reports] != history[read.first :][: len(seqs)]:
                problem = "differs from the history"
            else:
                problem = None
            yield not problem, (problem, read)

    def retention(self):
        """A query leaves out only reports that are older than retention allows."""
        first_sent = {}
        for packet in self.record[Sent] if any(read.expired for read in self.reads) else ():
            for seq in range(packet.first, packet.first + len(packet.reports)):
                first_sent.setdefault((packet.session, seq), packet.at)
        for read in self.reads:
            if read.expired:
                age_s = read.at - first_sent.get((read.session, read.first - 1), inf)
                is_old = any(kept.at < read.at and kept.age_s <= age_s for kept in self.record[Retained])
                yield is_old, (f"left out a report that was at most {age_s:.1f} s old", read)

    def feed(self):
        """The feed printed each history once and in order."""
        for fed in self.record[Fed]:
            if history := self.histories.get(fed.session):
                yield fed.reports[: len(history)] == list(enumerate(history)), ("is not the history", fed)
                if [seq for seq, _ in fed.reports] != list(range(len(fed.reports))):
                    yield False, ("repeats or skips a number", fed)

    def regions(self):
        """No disk or archive holds a report from another region, and each search did find the others."""
        regions = {homed.session: homed.region for homed in self.record[Homed]}
        places = self.record[Found]
        for found in places:
            for session in found.sessions:
                yield regions[session] == found.region, (f"session {session} is of {regions[session]}", found)
        for session in {made.session for made in self.record[Made]} & set(regions):
            yield any(session in found.sessions for found in places), (f"session {session} is nowhere",)

    def revocation(self):
        """Nothing that a vehicle sends after `revoke` has returned is saved."""
        for revoked in self.unless_forfeit(self.record[Revoked]):
            history = self.histories.get(revoked.session, [])
            packets = [packet for packet in self.record[Sent] if packet.session == revoked.session]
            in_time = {r for p in packets if p.at < revoked.at for r in enumerate(p.reports, p.first)}
            for packet in packets:
                late = set(enumerate(packet.reports, packet.first)) - in_time
                if late:
                    yield all(history[seq : seq + 1] != [r] for seq, r in late), ("saved", revoked, packet)

    def sizes(self):
        """No ack is longer than its packet, or than the protocol makes it. An ordinary one is 29 bytes."""
        for answer in self.record[Answered]:
            ack, packet = answer.ack, self.copies[answer.ticket, answer.ack.answers.number][0]
            is_ordinary = packet.reports and len(ack.saved_now) == len(packet.reports)
            is_ordinary = is_ordinary and ack.position.next == packet.first + len(packet.reports)
            stated = SHORT_ACK_BYTES if is_ordinary else BARE_LONG_ACK_BYTES + DETAILS_BYTES[ack.outcome]
            stated += CLOCK_BYTES if ack.clock else 0
            yield answer.size == stated <= packet.size, (f"not {stated} bytes, or too long", packet, answer)

    def acks_while_healthy(self):
        """After `healthy`, the next report of each vehicle that follows the rules is acknowledged."""
        made, saved = defaultdict(list), defaultdict(list)
        for event in self.record[Made]:
            made[event.session].append(event.at)
        for answer in self.positions_ever:
            if answer.ack.saved_now:
                saved[answer.session].append(answer.at)
        for revoked in self.record[Revoked]:
            made.pop(revoked.session, None)
        ended = max((event.at for event in self.record[Sent]), default=inf)
        for verdict in self.record[Verdict]:
            if verdict.condition == "healthy" and verdict.routes_are_right:
                for session, times in made.items():
                    if (offered := first_from(times, verdict.at)) < inf:
                        due = offered + ACK_TIMEOUT_S
                        acked = first_from(saved[session], offered)
                        is_decided = acked < inf or due < ended
                        if is_decided and self.is_binding(verdict.began, min(acked, due)):
                            yield acked <= due, (f"session {session:016x} got no ack after", verdict)

    def queries_while_healthy(self):
        """After `healthy`, any server answers a query for any place in any session."""
        for query in self.record[Queried]:
            if self.is_binding(query.began, query.at):
                yield query.answered, ("no answer after `healthy`", query)

    def times_to_retry(self):
        """Every Busy and every 503 says when to try again."""
        refusals = [answer for answer in self.record[Answered] if answer.ack.outcome == Outcome.BUSY]
        for answer in refusals:
            longest_s = min(LONGEST_BUSY_S, FIRST_BUSY_S + (answer.at - self.sending_of(refusals[0]).at) / 3)
            yield answer.ack.retry_s <= longest_s or not answer.ack.says_overloaded(), ("too long", answer)
            yield answer.ack.retry_s > 0, ("no time to retry", answer)
        for refused in self.record[Refused]:
            is_exact = refused.overloaded is None or refused.overloaded.get("retry_after_ms", 0) > 0
            yield is_exact and (refused.retry_after or "").isdigit(), ("no time to retry", refused)

    def sending_of(self, answer):
        return self.copies[answer.ticket, answer.ack.answers.number][0]

    def overload_is_named(self):
        """`status` is not `healthy` while one server has been refusing work in every second for long."""
        for verdict in self.verdicts_in_overload:
            yield verdict.condition != "healthy", ("said while a server went on refusing work", verdict)

    def waits_are_normal(self):
        """Once it is calm, nearly every report is acknowledged at once, and queries are answered."""
        for calm in self.record[Calm]:
            prompt, counts = [], Counter()
            for made in self.record[Made]:
                counts[made.session] += 1
                if calm.began < made.at < calm.at - NORMAL_WAIT_S:
                    acked = self.acknowledged[made.session].before(made.at + NORMAL_WAIT_S)
                    prompt.append(acked >= counts[made.session])
            evidence = (f"{sum(prompt)} of {len(prompt)} reports were acknowledged promptly", calm)
            yield sum(prompt) >= NORMAL_SHARE * len(prompt) > 0, evidence
            yield not calm.unanswered_queries, ("queries went unanswered", calm)

    def is_binding(self, asked, until):
        """Whether nothing was done between the gathering of a verdict's evidence and that time."""
        return not any(
            fault.at < until and asked < fault.at + unseen_s(fault) for fault in self.record[Fault]
        )

    def tried(self, promise):
        return (
            (event.held, ("not so:", event.what)) for event in self.record[Tried] if event.promise == promise
        )

    def unless_forfeit(self, events):
        """An unsafe recovery may undo what a shard did while only the lost servers need have known of it."""
        for loss in self.record[Abandoned]:
            events = [event for event in events if not is_forfeit(event, loss)]
        return events

    def only_forfeits_missing(self, session, reports, made):
        """Whether the reports are those made, less a run that was first acknowledged in each loss's time."""
        acks = [a for a in self.record[Answered] if a.session == session and a.ack.position]
        at_risk = []
        for loss in self.record[Abandoned]:
            if shard_of(session) in loss.shards:
                # By position, since an ack for any packet tells of every report before it.
                safe = self.acknowledged[session].before(loss.began)
                told = max([safe, *(a.ack.position.next for a in acks if loss.began < a.at < loss.at)])
                at_risk.append((safe, told))
        return lacks_only_runs(reports, made, at_risk)

    @cached_property
    def verdicts_in_overload(self):
        refusals = defaultdict(list)
        for answer in self.record[Answered]:
            if answer.ack.says_overloaded():
                refusals[answer.by, BUSY_NAMED_AFTER_S].append(answer.at)
        for refused in self.record[Refused]:
            if refused.overloaded:
                refusals[refused.by, REFUSED_QUERIES_NAMED_AFTER_S].append(refused.at)
        spells = [(sorted(times), named_after_s) for (_, named_after_s), times in refusals.items()]
        return [
            verdict
            for verdict in self.record[Verdict]
            if verdict.routes_are_right
            and any(
                is_unbroken(times, verdict.began - named_after_s - STATUS_LAG_S, verdict.at + STILL_AFTER_S)
                for times, named_after_s in spells
            )
        ]

    @cached_property
    def abandoned_shards(self):
        return {shard for loss in self.record[Abandoned] for shard in loss.shards}

    @cached_property
    def positions(self):
        return self.unless_forfeit([answer for answer in self.record[Answered] if answer.ack.position])

    @cached_property
    def reads(self):
        return self.unless_forfeit(self.record[Read])

    @cached_property
    def grants(self):
        return {grant.ticket: grant for grant in self.record[Granted]}

    @cached_property
    def accepted(self):
        """An ack that accepts each packet, if any did."""
        return {(a.ticket, a.ack.answers.number): a for a in self.record[Answered] if accepts(a.ack)}

    @cached_property
    def committed_at(self):
        """By when each generation had certainly been committed."""
        return {answer.ticket: answer.at for answer in reversed(self.positions_ever)}

    @cached_property
    def positions_ever(self):
        return sorted((a for a in self.record[Answered] if a.ack.position), key=lambda answer: answer.at)

    @cached_property
    def blackouts(self):
        """When each was, and the steps that it ended."""
        times = sorted(event.at for event in self.record[Disks] + self.record[BlackedOut])
        return [(at, self.steps_before(at)) for at in times]

    def blacked_out_at(self, ticket, epoch):
        grant = self.grants[ticket]
        step, shard = (grant.series, epoch.step), self.bucket_of(grant.session)
        return next((at for at, begun in self.blackouts if step <= begun[shard]), inf)

    @cached_property
    def fenced_packets(self):
        """Each packet that was first sent after its session had moved on from its key, and when that was."""
        by_session, dead_since = defaultdict(list), {}
        for grant in self.record[Granted]:
            by_session[grant.session].append(grant)
        for grant in self.record[Granted]:
            later = (other for other in by_session[grant.session] if other.at > grant.at)
            commits = [self.committed_at.get(other.ticket, inf) for other in later]
            dead_since[grant.ticket] = min([inf, *commits])
        fenced = []
        for packet in (copies[0] for copies in self.copies.values()):
            since = min(dead_since[packet.ticket], self.blacked_out_at(packet.ticket, packet.epoch))
            if packet.at > since:
                fenced.append((packet, since))
        return fenced

    @cached_property
    def histories(self):
        return {
            history.session: [report for _, report in history.reports] for history in self.record[History]
        }

    @cached_property
    def chains(self):
        """Each session's position after 0, 1, 2... reports."""
        return {
            s: list(accumulate(reports, Position.after, initial=Position()))
            for s, reports in self.histories.items()
        }

    @cached_property
    def spoilings(self):
        """When each session took the spoilt hash of docs/protocol.md, and its positions from then on.
        Only one whose reports an unsafe recovery has named as lost may take it, and only once."""
        named, found = {it.session for it in self.record[History] if it.was_named_as_lost}, {}
        lost_at = min((loss.began for loss in self.record[Abandoned]), default=inf)
        for answer in self.positions_ever:
            session, count = answer.session, answer.ack.position.next
            if session in named - found.keys() and answer.at > lost_at:
                for chain in self.chains[session][count : count + 1]:
                    if answer.ack.position == (spoilt := Position(count, chain.after(SPOILER).hash)):
                        later = accumulate(self.histories[session][count:], Position.after, initial=spoilt)
                        found[session] = answer.at, [None] * count + list(later)
        return found

    @cached_property
    def copies(self):
        copies = defaultdict(list)
        for packet in self.record[Sent]:
            copies[packet.ticket, packet.number].append(packet)
        return copies

    @cached_property
    def acknowledged(self):
        highest = defaultdict(Highest)
        for answer in sorted(self.positions, key=lambda answer: answer.at):
            highest[answer.session].add(answer.at, answer.ack.position.next)
        return highest

    @cached_property
    def steps_seen(self):
        seen = [(g.at, g.session, g.series, g.clock.epoch.step) for g in self.record[Granted]]
        for a in self.record[Answered]:
            if a.ack.clock:
                seen.append((a.at, a.session, self.grants[a.ticket].series, a.ack.clock.epoch.step))
        return seen

    def steps_before(self, moment):
        """The latest (series, step) that each shard was known to be on."""
        begun = defaultdict(tuple)
        for at, session, *step in self.steps_seen:
            if at < moment:
                begun[self.bucket_of(session)] = max(begun[self.bucket_of(session)], tuple(step))
        return begun

    def bucket_of(self, session):
        """The same for sessions that were always in one shard. Each shard counts its own steps."""
        return shard_of(session), session % 2 ** self.depths[shard_of(session)]

    @cached_property
    def depths(self):
        return defaultdict(int, sorted((split.root, split.depth) for split in self.record[Split]))

    @cached_property
    def steps_ended(self):
        return [(rekey, self.steps_before(rekey.began)) for rekey in self.record[Rekeyed]]

    @cached_property
    def told_after_blackouts(self):
        """Group time may resume behind a welcome, so a later step's periods go by the ack that named it."""
        told = {}
        for a in self.record[Answered]:
            grant = self.grants[a.ticket]
            is_later = a.ack.clock and a.ack.clock.epoch.step != grant.clock.epoch.step
            if is_later and any(grant.at < at < a.at for at, _ in self.blackouts):
                told.setdefault((a.ticket, a.ack.clock.epoch.step), a)
        return told

    def replaced_at(self, ticket, epoch):
        """By when a key had certainly been replaced, even if its ticket was granted later."""
        grant = self.grants[ticket]
        rekeys = (
            rekey.at
            for rekey, begun in self.steps_ended
            if (grant.series, epoch.step) <= begun[self.bucket_of(grant.session)]
            or grant.series < rekey.series
        )
        return min([self.period_ended_at(ticket, epoch), self.blacked_out_at(ticket, epoch), *rekeys])

    def period_ended_at(self, ticket, epoch):
        grant, told = self.grants[ticket], self.told_after_blackouts.get((ticket, epoch.step))
        return (grant._replace(clock=told.ack.clock) if told else grant).end_of(epoch.period)

    @cached_property
    def late_packets(self):
        """For each packet and server: the least that the key's age can have been, and any ack accepting it.

        Each server that a packet went to is a case of its own, so a late replay of a timely packet counts.
        """
        accepted = {}
        for answer in self.record[Answered]:
            if accepts(answer.ack):
                accepted[answer.ticket, answer.ack.answers.number, answer.by] = answer
        late = []
        for (ticket, number), copies in self.copies.items():
            first_to = {host: packet for packet in reversed(copies) for host in packet.to}
            for host, packet in first_to.items():
                pauses = (p.at for p in self.record[Paused] if p.host == host and p.began <= packet.at < p.at)
                age_s = next(pauses, packet.at) - self.replaced_at(ticket, packet.epoch)
                if age_s > 0:
                    late.append((age_s, packet, accepted.get((ticket, number, host))))
        return late


class Highest:
    """The highest value seen before any given moment. Add values in order of time."""

    def __init__(self):
        self._times, self._values = [], [0]

    def add(self, at, value):
        self._times.append(at)
        self._values.append(max(value, self._values[-1]))

    def before(self, at):
        return self._values[bisect_left(self._times, at)]


def is_forfeit(event, loss):
    return loss.began < event.at < loss.at and shard_of(event.session) in loss.shards


def lacks_only_runs(reports, made, spans):
    """Whether taking one unbroken run out of each span of numbers, in turn, can turn `made` into `reports`.

    Runs are found by place, never by content, since short reports are often alike.
    """
    if not spans:
        return reports == made
    (start, end), *later = spans
    alike = len(commonprefix([reports, made]))
    runs = ((min(alike, end - length), length) for length in range(end - start + 1))
    return alike >= start and any(
        lacks_only_runs(reports, made[:first] + made[first + length :], later) for first, length in runs
    )


def first_from(times, moment):
    index = bisect_left(times, moment)
    return times[index] if index < len(times) else inf


def is_unbroken(times, start, end):
    """Whether every second from start to end holds one of the times."""
    within = times[bisect_left(times, start) : bisect_left(times, end)]
    return all(later - earlier < 1 for earlier, later in pairwise([start, *within, end]))


def unseen_s(fault):
    """For how long `healthy` may still be said after a fault."""
    is_of_archive = fault.kind in ("archive outage", "damaged archive")
    return FAULT_TAKES_S + (ARCHIVE_EVIDENCE_AGE_S if is_of_archive else EVIDENCE_AGE_S)


def accepts(ack):
    return ack.outcome in (Outcome.SAVED, Outcome.GAP)


def tried(promise):
    return lambda checker: checker.tried(promise)


PROMISES = {
    "An acknowledged report stays readable": [Checker.saved],
    "...and was on 3 disks in 2 sites": [Checker.three_disks],
    "Each sequence number is accepted at most once": [Checker.at_most_once],
    "A history is what its vehicle sent, once each": [Checker.exactly_what_was_sent],
    "No nonce is used twice": [Checker.nonces],
    "Any server opens any packet by itself": [tried("any server")],
    "An old key is dead within 10 s": [Checker.old_keys],
    "A session has one live ticket, through any failover": [Checker.fencing, Checker.generations_last],
    "Queries are current, in order and without gaps": [Checker.queries],
    "The feed gives each report once, in order": [Checker.feed],
    "Retention takes only what is old": [Checker.retention],
    "A split completes, whatever fails meanwhile": [tried("split")],
    "Shards split by themselves, and then settle": [tried("autosplit")],
    "A new site has a shard and a prefix of its own": [tried("new site")],
    "Reports stay in their region": [Checker.regions, tried("region")],
    "A site can retire, and its vehicles live on": [tried("shrinking")],
    "A revoked vehicle saves nothing more": [Checker.revocation],
    "Sizes are as stated, and no reply amplifies": [Checker.sizes, tried("sizes")],
    "Forged datagrams achieve nothing": [tried("forgery")],
    "The API opens only to the right credential": [tried("api")],
    "A removed server is locked out": [tried("theft")],
    "A revoked credential or replaced key is dead": [tried("revoked")],
    "Former voters acknowledge and found nothing": [tried("former voters")],
    "History outlives any two disks, or a site": [tried("history")],
    "A failing archive is named, and costs no ack": [tried("archive")],
    "Full disks and quotas only hold reports back": [tried("room")],
    "An unsafe recovery costs only what it says": [tried("unsafe recovery")],
    "Three damaged disks stop a shard, and `status` says so": [tried("three damaged")],
    "A hung or failing disk stops no ack or query": [tried("stuck disks")],
    "A blackout ends tickets only if it is long": [tried("blackout")],
    "Vehicles follow a new root, and the old one is dead": [tried("roots")],
    "`healthy` means that reports are acknowledged": [Checker.acks_while_healthy],
    "...and that queries are answered": [Checker.queries_while_healthy],
    "...and that any two disks may be wiped at once": [tried("two disks")],
    "`status` names trouble, and exits as it says": [tried("health")],
    "What `safe-to` agrees to does no harm": [tried("safe-to")],
    "A refusal says when to try again": [Checker.times_to_retry],
    "`status` is not `healthy` while overload lasts": [Checker.overload_is_named],
    "Waits are normal soon after overload ends": [Checker.waits_are_normal],
    "Service goes on, or comes back": [tried("service")],
}


def judge(checker, promise):
    """How many cases were examined, and the evidence of each that failed."""
    cases = [case for check in PROMISES[promise] for case in check(checker)]
    return len(cases), [evidence for held, evidence in cases if not held]
