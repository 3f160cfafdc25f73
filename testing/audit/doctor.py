"""Shows that the checker can fail: each forgery alters one event of a real record, and must be caught."""

from dataclasses import replace
from itertools import pairwise

from checker import ACK_TIMEOUT_S, NORMAL_WAIT_S, OLD_KEY_LIMIT_S, Checker, is_forfeit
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
    Made,
    Queried,
    Read,
    Refused,
    Rekeyed,
    Retained,
    Revoked,
    Sent,
    Split,
    Verdict,
)
from wire import Outcome, Position


class NothingToAlter(Exception):
    """This record lacks the kind of event that the forgery needs."""


def last(events):
    events = list(events)
    if not events:
        raise NothingToAlter
    return events[-1]


def a_saving_ack(record):
    """Not one that an unsafe recovery may have undone, which comes last if it was opened only at the end."""
    return last(answer for answer in Checker(record).positions if answer.ack.saved_now)


def a_history(record):
    return last(history for history in record[History] if history.drained)


def a_read(record):
    return last(read for read in record[Read] if len(read.reports) > 3 and not read.limit)


def the_last_report_is_lost(record):
    history = a_history(record)
    return record.replacing(history, history._replace(reports=history.reports[:-1]))


def a_report_is_altered(record):
    history = a_history(record)
    return record.replacing(history, history._replace(reports=[(0, b"other"), *history.reports[1:]]))


def a_report_is_stored_twice(record):
    history = a_history(record)
    seq, report = history.reports[-1]
    return record.replacing(history, history._replace(reports=[*history.reports, (seq + 1, report)]))


def only_two_disks_are_current(record):
    disks = last(record[Disks])
    session = a_history(record).session
    behind = {session: Held(Position(Checker(record).acknowledged[session].before(disks.at) - 1))}
    holds = {host: held | behind if n >= 2 else held for n, (host, held) in enumerate(disks.holds.items())}
    return record.replacing(disks, disks._replace(holds=holds))


def only_two_disks_reach_back_to_a_report(record):
    disks = last(record[Disks])
    session = a_history(record).session
    acked = Checker(record).acknowledged[session].before(disks.at)
    later = {session: Held(Position(acked + 1), first=acked)}
    holds = {host: held | later if n >= 2 else held for n, (host, held) in enumerate(disks.holds.items())}
    return record.replacing(disks, disks._replace(holds=holds))


def all_copies_are_in_one_site(record):
    disks = last(record[Disks])
    return record.replacing(disks, disks._replace(sites=dict.fromkeys(disks.sites, 1)))


def a_replay_is_accepted(record):
    answer = a_saving_ack(record)
    return record.replacing(answer, answer, answer._replace(ack=replace(answer.ack, nonce=b"another")))


def the_lost_accept_a_replay(record):
    loss = last(record[Abandoned])
    answer = last(a for a in record[Answered] if a.ack.saved_now and is_forfeit(a, loss))
    return record.replacing(answer, answer, answer._replace(ack=replace(answer.ack, nonce=b"another")))


def a_range_is_granted_twice(record):
    answer, nonce = a_saving_ack(record), record[Answered][0].ack.nonce
    salted_anew = nonce[:-1] + bytes([nonce[-1] ^ 1])
    return record.replacing(answer, answer._replace(ack=replace(answer.ack, nonce=salted_anew)))


def a_nonce_recurs(record):
    answer, nonce = a_saving_ack(record), record[Answered][0].ack.nonce
    return record.replacing(answer, answer._replace(ack=replace(answer.ack, nonce=nonce)))


def a_period_ended_earlier(record):
    answer = a_saving_ack(record)
    grant = last(grant for grant in record[Granted] if grant.ticket == answer.ticket)
    checker = Checker(record)
    sent = checker.copies[answer.ticket, answer.ack.answers.number][0]
    earlier_s = checker.period_ended_at(answer.ticket, sent.epoch) - (sent.at - OLD_KEY_LIMIT_S - 0.01)
    told = checker.told_after_blackouts.get((answer.ticket, sent.epoch.step))
    clock = told.ack.clock if told else grant.clock
    clock = clock._replace(ends_in_s=clock.ends_in_s - earlier_s)
    if told:
        return record.replacing(told, told._replace(ack=replace(told.ack, clock=clock)))
    return record.replacing(grant, grant._replace(clock=clock))


def a_rekey_returned_earlier(record):
    """Timed from the last report saved, since an unsafe recovery may follow many seconds with none."""
    rekey, checker = last(record[Rekeyed]), Checker(record)
    saves = (a for a in record[Answered] if a.ack.saved_now and a.at < rekey.began)
    answer = last(a for a in saves if checker.grants[a.ticket].clock.epoch.step == a.ack.answers.epoch.step)
    sent = checker.copies[answer.ticket, answer.ack.answers.number][0]
    return record.replacing(rekey, rekey._replace(at=sent.at - OLD_KEY_LIMIT_S - 0.01))


def a_fenced_off_packet_is_accepted(record):
    packet, _ = last(Checker(record).fenced_packets)
    answer = a_saving_ack(record)
    ack = replace(answer.ack, answers=answer.ack.answers._replace(number=packet.number))
    return record.replacing(answer, answer, answer._replace(ticket=packet.ticket, ack=ack))


def a_key_outlives_a_blackout(record):
    disks, answer = last(record[Disks]), a_saving_ack(record)
    sent = Checker(record).copies[answer.ticket, answer.ack.answers.number][0]
    return record.replacing(disks, disks._replace(at=sent.at - 1e-6))


def a_key_outlives_a_crash_of_all(record):
    blackout, answer = last(record[BlackedOut]), a_saving_ack(record)
    sent = Checker(record).copies[answer.ticket, answer.ack.answers.number][0]
    return record.replacing(blackout, blackout._replace(at=sent.at - 1e-6))


def a_replay_from_before_a_blackout_is_answered(record):
    blackout, checker = last(record[BlackedOut]), Checker(record)
    answer = last(a for a in record[Answered] if a.ack.saved_now and a.at < blackout.at - 1)
    sent = checker.copies[answer.ticket, answer.ack.answers.number][0]
    replay = sent._replace(at=blackout.at + OLD_KEY_LIMIT_S + 0.01, to=["elsewhere"])
    return record.replacing(sent, sent, replay).replacing(answer, answer, answer._replace(by="elsewhere"))


def healthy_is_said_during_a_stall(record):
    """The longest time that a vehicle really waited, if what caused that was done long enough before."""
    checker, session = Checker(record), a_history(record).session
    acks = [a.at for a in checker.positions_ever if a.session == session and a.ack.saved_now]
    _, ended = max(pairwise(acks), key=lambda pair: pair[1] - pair[0])
    began = last(at for at in acks if at < ended)
    offered = last(m.at for m in record[Made] if m.session == session and m.at < ended - ACK_TIMEOUT_S)
    if offered < began or not checker.is_binding(offered - 0.01, offered + ACK_TIMEOUT_S):
        raise NothingToAlter
    verdict = last(record[Verdict])
    return record.replacing(verdict, Verdict(offered - 0.01, offered, "healthy", True))


def acks_stop_after_healthy(record):
    session = a_history(record).session
    ended = last(record[Sent]).at
    made = last(m for m in record[Made] if m.session == session and m.at < ended - ACK_TIMEOUT_S)
    verdict = last(v for v in record[Verdict] if v.condition == "healthy" and v.at < made.at)
    if not verdict.routes_are_right:
        raise NothingToAlter
    acks = [a for a in record[Answered] if a.session != session or a.at < verdict.at]
    return record.with_only(Answered, acks).with_only(Fault, [])


def a_query_fails_after_healthy(record):
    checker = Checker(record)
    query = last(q for q in record[Queried] if checker.is_binding(q.began, q.at))
    return record.replacing(query, query._replace(answered=False))


def a_handshake_is_forgotten(record):
    if record[Abandoned]:
        raise NothingToAlter
    session = a_history(record).session
    welcome = last(grant for grant in record[Granted] if grant.session == session)
    answer = last(a for a in record[Answered] if a.ticket == welcome.ticket and a.ack.saved_now)
    return record.replacing(answer, answer._replace(ack=replace(answer.ack, outcome=Outcome.SUPERSEDED)))


def an_unsafe_recovery_is_not_announced(record):
    loss, checker = last(record[Abandoned]), Checker(record)
    saves = (a for a in record[Answered] if a.ack.saved_now and loss.began < a.at < loss.at)
    reports = ((a.session, checker.copies[a.ticket, a.ack.answers.number][0].reports[-1]) for a in saves)
    last(report for session, report in reports if report not in checker.histories[session])  # one was lost
    return record.replacing(loss)


def an_unsafe_recovery_loses_what_a_survivor_had(record):
    loss = last(record[Abandoned])
    history = last(h for h in record[History] if h.drained and shard_of(h.session) in loss.shards)
    return record.replacing(history, history._replace(reports=history.reports[1:]))


def a_query_skips_a_report(record):
    read = a_read(record)
    return record.replacing(read, read._replace(reports=read.reports[:1] + read.reports[2:]))


def a_query_swaps_two_reports(record):
    read = a_read(record)
    return record.replacing(
        read, read._replace(reports=[read.reports[1], read.reports[0], *read.reports[2:]])
    )


def a_query_is_one_report_stale(record):
    session = a_history(record).session
    read = last(read for read in record[Read] if read.session == session)
    return record.replacing(read, read._replace(reports=read.reports[:-1], end=read.end - 1))


def the_feed_repeats_a_report(record):
    session = a_history(record).session
    fed = last(fed for fed in record[Fed] if fed.session == session)
    return record.replacing(fed, fed._replace(reports=fed.reports + fed.reports[-1:]))


def a_revocation_returned_earlier(record):
    revoked = last(record[Revoked])
    return record.replacing(revoked, revoked._replace(at=record[Sent][0].at))


def an_ack_is_longer(record):
    answer = a_saving_ack(record)
    return record.replacing(answer, answer._replace(size=answer.size + 1))


def a_busy_gives_no_time(record):
    answer = last(a for a in record[Answered] if a.ack.says_overloaded())
    return record.replacing(answer, answer._replace(ack=replace(answer.ack, retry_s=0)))


def a_refused_query_gives_no_time(record):
    refused = last(record[Refused])
    return record.replacing(refused, refused._replace(retry_after=None))


def healthy_is_said_during_overload(record):
    verdict = last(Checker(record).verdicts_in_overload)
    return record.replacing(verdict, verdict._replace(condition="healthy"))


def a_queue_stands_after_overload(record):
    calm = last(record[Calm])
    late = [a._replace(at=a.at + NORMAL_WAIT_S) if a.at > calm.began else a for a in record[Answered]]
    return record.with_only(Answered, late)


def a_query_fails_after_overload(record):
    calm = last(record[Calm])
    return record.replacing(calm, calm._replace(unanswered_queries=1))


def a_report_expires_early(record):
    read = last(read for read in record[Read] if read.expired)
    return record.replacing(read, read._replace(first=read.end))


def reports_expire_unasked(record):
    return record.replacing(last(record[Retained]))


def a_split_history(record):
    split = last(record[Split])
    return split, last(h for h in record[History] if h.drained and shard_of(h.session) == split.root)


def a_query_skips_what_the_parent_holds(record):
    split, history = a_split_history(record)
    read = last(read for read in record[Read] if read.session == history.session)
    inherited = Checker(record).acknowledged[history.session].before(split.at)
    if read.first >= inherited:
        raise NothingToAlter
    return record.replacing(read, read._replace(reports=read.reports[inherited - read.first :]))


def the_feed_gives_a_child_before_its_parent(record):
    split, history = a_split_history(record)
    fed = last(fed for fed in record[Fed] if fed.session == history.session)
    inherited = Checker(record).acknowledged[history.session].before(split.at)
    if not 0 < inherited < len(fed.reports):
        raise NothingToAlter
    return record.replacing(fed, fed._replace(reports=fed.reports[inherited:] + fed.reports[:inherited]))


def a_child_forgets_a_rekey(record):
    """A vehicle's first packet is accepted again, long after a rekey."""
    _, history = a_split_history(record)
    rekey, checker = last(record[Rekeyed]), Checker(record)
    saves = [a for a in record[Answered] if a.session == history.session and a.ack.saved_now]
    first, answer = saves[0], last(a for a in saves if a.at > rekey.at + 2 * OLD_KEY_LIMIT_S)
    sent = checker.copies[first.ticket, first.ack.answers.number][0]
    replay = sent._replace(at=answer.at, to=["elsewhere"])
    return record.replacing(sent, sent, replay).replacing(first, first, first._replace(by="elsewhere"))


def a_report_leaves_its_region(record):
    found = last(found for found in record[Found] if found.sessions)
    return record.replacing(found, found._replace(region="elsewhere"))


def a_search_is_blind(record):
    last(record[Found])
    return record.with_only(Found, [found._replace(sessions=set()) for found in record[Found]])


FORGERIES = {
    the_last_report_is_lost: Checker.saved,
    a_report_is_altered: Checker.saved,
    a_report_is_stored_twice: Checker.exactly_what_was_sent,
    only_two_disks_are_current: Checker.three_disks,
    only_two_disks_reach_back_to_a_report: Checker.three_disks,
    all_copies_are_in_one_site: Checker.three_disks,
    a_replay_is_accepted: Checker.at_most_once,
    the_lost_accept_a_replay: Checker.at_most_once,
    a_nonce_recurs: Checker.nonces,
    a_range_is_granted_twice: Checker.nonces,
    a_period_ended_earlier: Checker.old_keys,
    a_rekey_returned_earlier: Checker.old_keys,
    a_fenced_off_packet_is_accepted: Checker.fencing,
    a_key_outlives_a_blackout: Checker.fencing,
    a_key_outlives_a_crash_of_all: Checker.fencing,
    a_replay_from_before_a_blackout_is_answered: Checker.old_keys,
    healthy_is_said_during_a_stall: Checker.acks_while_healthy,
    acks_stop_after_healthy: Checker.acks_while_healthy,
    a_query_fails_after_healthy: Checker.queries_while_healthy,
    a_handshake_is_forgotten: Checker.generations_last,
    an_unsafe_recovery_is_not_announced: Checker.saved,
    an_unsafe_recovery_loses_what_a_survivor_had: Checker.exactly_what_was_sent,
    a_query_skips_a_report: Checker.queries,
    a_query_swaps_two_reports: Checker.queries,
    a_query_is_one_report_stale: Checker.queries,
    the_feed_repeats_a_report: Checker.feed,
    a_revocation_returned_earlier: Checker.revocation,
    an_ack_is_longer: Checker.sizes,
    a_report_expires_early: Checker.retention,
    reports_expire_unasked: Checker.retention,
    a_query_skips_what_the_parent_holds: Checker.queries,
    the_feed_gives_a_child_before_its_parent: Checker.feed,
    a_child_forgets_a_rekey: Checker.old_keys,
    a_report_leaves_its_region: Checker.regions,
    a_search_is_blind: Checker.regions,
    a_busy_gives_no_time: Checker.times_to_retry,
    a_refused_query_gives_no_time: Checker.times_to_retry,
    healthy_is_said_during_overload: Checker.overload_is_named,
    a_queue_stands_after_overload: Checker.waits_are_normal,
    a_query_fails_after_overload: Checker.waits_are_normal,
}


def caught(record):
    """Whether each forgery that this record allows was caught."""
    results = {}
    for forge, check in FORGERIES.items():
        try:
            results[forge.__name__] = not all(held for held, _ in check(Checker(forge(record))))
        except NothingToAlter:
            pass
    return results
