"""More work than the servers can do, while they fail. They are slowed, so that Python can outrun them."""

import random
import threading
import time
from collections import Counter
from contextlib import contextmanager
from time import sleep

from api import Connection, Flooder
from drivers import Surger
from group import wait_until
from history import wait_for_status
from keys import PAST_THE_LIMIT_S
from record import Answered, Calm, Fault, Refused, Verdict

FLEET = {"honest": 6, "stragglers": 2, "equivocators": 1, "hoarders": 2}
HURTABLE = {"can_lose_power": True, "shimmed": True}
NORMAL_WITHIN_S, CALM_S = 15, 5
UNDISTURBED_S = 12  # so that `status` has nothing but the overload to complain of
FLOODERS = 200
FLUSH_S = 0.4  # for each of its syncs


def surge(found, dice):
    """A crowd sends backlogs, and then fresh reports, faster than one shard's disks can flush them."""
    stage = found([2, 2, 1], surgers=80, **FLEET, **HURTABLE)
    for reports in (Surger.BACKLOG, Surger.FRESH):
        stage.faults.slow("flushes", FLUSH_S, *stage.group.servers)
        with surging(stage, reports):
            let_it_stand(stage, Answered)
            # Fresh reports go first, so too many of them may shut out any vehicle that has fallen behind.
            if reports is Surger.BACKLOG:
                stage.expect_progress("in a surge of backlogs", stage.ordinary())
            hurt(stage, dice, stage.surgers[0].session)
        expect_calm(stage)


def saturated(found, dice):
    """One server, and then another, gets more packets than it can read, from vehicles that never wait."""
    stage = found([2, 2, 1], bursters=20, **FLEET, **HURTABLE)
    session = stage.bursters[0].session
    leader = stage.group.leader_of(session)
    stage.faults.slow("datagrams", 0.001, *stage.group.servers)
    with bursting(stage, leader):
        let_it_stand(stage, Answered)
        stage.expect_progress("with a leader saturated")
    with bursting(stage, dice.choice([server for server in stage.group.servers if server is not leader])):
        hurt(stage, dice, session)
    expect_calm(stage)


def bursts(found, dice):
    """A server wakes to thousands of packets, which its extra threads open and answer as something fails."""
    stage = found([2, 2, 1], bursters=50, **FLEET, **HURTABLE)
    faults, group, helped = stage.faults, stage.group, Counter()

    def wake_to_a_burst(server, meanwhile=lambda: None):
        stage.expect_progress("before a burst", stage.bursters)
        faults.pause(server)
        before = {name: server.time_run_by(name) for name in ("udp-in", "udp-out")}
        burst(stage, server)
        meanwhile()
        faults.resume(server)
        return before

    def another(server):
        return dice.choice([other for other in group.servers if other is not server])

    def outlast_a_rekey():
        stage.rekey(through=another(server))
        sleep(PAST_THE_LIMIT_S)

    while_it_sleeps = [
        lambda: None,
        lambda: stage.rekey(through=another(server)),
        lambda: faults.kill(another(server)),
        outlast_a_rekey,
    ]
    for meanwhile in while_it_sleeps:
        server = dice.choice(group.servers)
        before = wake_to_a_burst(server, meanwhile)
        sleep(2)
        helped.update(name for name in before if server.time_run_by(name) > before[name])
        stage.recover()
    # With acks half sealed. What it seals after its restart must have other nonces.
    for blow in (faults.kill, faults.lose_power, lambda _: faults.black_out_and_read_disks()):
        server = dice.choice(group.servers)
        wake_to_a_burst(server)
        sleep(dice.uniform(0, 0.05))
        blow(server)
        stage.recover()
        wake_to_a_burst(server)
    expect_calm(stage)
    print(f"  (of four bursts, extra threads helped with {dict(helped)})", flush=True)
    if len(helped) < 2:
        raise RuntimeError(f"the extra threads were not tested, since only these ran: {helped}")


def flood(found, dice, archived=False):
    """Readers ask for more old reports than the disks can find."""
    stage = found([2, 2, 1], bulk_senders=8, **FLEET, **HURTABLE)
    stage.bound_backlogs(20)  # or the vehicles' own queues would outlast the servers'
    if archived:
        stage.archive_to_a_folder()
        wait_for_status(stage.group, "history in the archive", lambda status: status["archive"]["bytes"])
        stage.faults.slow("archive", 0.8, *stage.group.servers)
    sleep(10)
    stage.faults.slow("reads", 0.15, *stage.group.servers)
    with flooding(stage):
        let_it_stand(stage, Refused, for_s=UNDISTURBED_S + 8)
        stage.expect_progress("in a flood of queries")
        hurt(stage, dice, stage.bulk_senders[0].session)
    expect_calm(stage)


def flood_archive(found, dice):
    """The same, with most of them in a slow archive."""
    flood(found, dice, archived=True)


def let_it_stand(stage, kind, for_s=UNDISTURBED_S):
    """Makes sure that the overload is real, and lets it last."""

    def is_excess(event):
        return event.overloaded if kind is Refused else event.ack.says_overloaded()

    events, since = stage.record[kind], len(stage.record[kind])
    began = time.monotonic()
    wait_until("excess to be refused", lambda: sum(bool(is_excess(event)) for event in events[since:]) > 100)
    sleep(for_s)
    said = Counter(verdict.condition for verdict in stage.record[Verdict] if verdict.began > began)
    refused = sum(bool(is_excess(event)) for event in events[since:])
    print(
        f"  (refused {refused} in {time.monotonic() - began:.0f} s, and `status` said {dict(said)})",
        flush=True,
    )


def hurt(stage, dice, session):
    """Each blow is undone before the next, but nothing waits for a repair."""
    faults, group = stage.faults, stage.group

    def rekey_and_kill(leader):
        stage.rekey()
        faults.kill(leader)

    def with_another(leader):
        faults.lose_power(leader, dice.choice([server for server in group.servers if server is not leader]))

    blows = [rekey_and_kill, faults.pause, with_another, lambda _: faults.black_out_and_read_disks()]
    for blow in dice.sample(blows, len(blows)):
        blow(group.leader_of(session))
        sleep(dice.uniform(1, 3))
        stage.revive()
        sleep(4)
    stage.renew_stragglers()


def expect_calm(stage):
    """Call it as the overload ends."""
    stage.faults.mend()
    sleep(NORMAL_WITHIN_S)
    began, unanswered = time.monotonic(), 0
    while time.monotonic() < began + CALM_S:
        unanswered += not stage.try_read(random.choice(stage.honest))
        sleep(0.25)
    stage.record.add(Calm(began, time.monotonic(), unanswered))
    stage.recover()


@contextmanager
def surging(stage, reports):
    stage.record.add(Fault(time.monotonic(), "surge", []))
    for surger in stage.surgers:
        surger.surge = reports
    try:
        yield
    finally:
        for surger in stage.surgers:
            surger.surge = []


def burst(stage, server):
    for burster in stage.bursters:
        burster.bursts_at = server.host
    wait_until("a burst to be sent", lambda: not any(b.bursts_at for b in stage.bursters), every_s=0.02)


@contextmanager
def bursting(stage, server):
    """Each sends a window twice a second or so."""
    stage.record.add(Fault(time.monotonic(), "flood of packets", [server.host]))
    ended = threading.Event()

    def take_turns():
        while not ended.wait(0.6 / len(stage.bursters)):
            random.choice(stage.bursters).bursts_at = server.host

    threading.Thread(target=take_turns, daemon=True).start()
    try:
        yield
    finally:
        ended.set()


@contextmanager
def flooding(stage):
    stage.record.add(Fault(time.monotonic(), "flood of queries", []))
    hosts = [server.host for server in stage.group.servers]
    flooders = [
        Flooder(Connection(hosts[n % len(hosts)], stage.reader_tls, 6), stage.bulk_senders, stage.record)
        for n in range(FLOODERS)
    ]
    for flooder in flooders:
        flooder.start()
    try:
        yield
    finally:
        for flooder in flooders:
            flooder.stopping = True
