"""Groups whose first servers have retired, and whose shards have all moved."""

import time
from time import sleep

from api import Connection
from record import Answered

FLEET = {"honest": 6, "stragglers": 2, "equivocators": 1, "bulk_senders": 4, "hoarders": 2}


def with_a_past(found, dice, retiring=3, sites=(2, 2, 1), **settings):
    """Five servers, old and new, so that every disk matters to every shard. Also gives those that left."""
    stage = found(sites, **FLEET | settings)
    group = stage.group
    retired = dice.sample(group.servers, retiring)
    sleep(3)
    stage.faults.back_up(*retired)
    for server in retired:
        group.add(server.site)
    for server in retired:
        stage.retire(server)
    stage.recover()
    return stage, retired


def former(found, dice):
    """All five initial voters come back, on one kind of disk after another, and routes lead to them again."""
    stage, retired = with_a_past(found, dice, retiring=5, can_lose_power=True)
    faults, group = stage.faults, stage.group
    rounds = {
        "the disks that they left with": lambda: None,
        "two disks from before they left": lambda: faults.roll_back(*retired[:2]),
        "three empty disks": lambda: faults.wipe(*retired[:3]),
        "five empty disks": lambda: faults.wipe(*retired),
    }
    for disks, prepare in rounds.items():
        prepare()
        faults.cut_off(*retired)  # so that nobody tells them that they have left
        faults.start(*retired)
        group.former, since = retired, time.monotonic()
        sleep(3)
        founding = group.run_once(["bootstrap"], timeout_s=5)
        stage.tried("former voters", founding.returncode, f"`bootstrap` is refused with them on {disks}")
        for server, driver in zip(retired, stage.honest, strict=False):
            if read := Connection(server.host, stage.reader_tls, timeout_s=1).read(driver.session):
                stage.record.add(read)
        stage.expect_progress("with former voters in the routes")
        hosts = {server.host for server in retired}
        acks = [a for a in stage.record[Answered] if a.at > since and a.by in hosts and a.ack.position]
        stage.tried("former voters", not acks, f"on {disks}, they acknowledge nothing: {acks[:1]}")
        group.former = []
        for server in retired:
            server.kill()
        faults.heal()

    # Now they can reach the members, two of which know no more than they do.
    for lose in (faults.wipe, faults.roll_back):
        faults.back_up(*group.servers)
        sleep(1)
        faults.black_out_and_read_disks()
        lost = dice.sample(group.servers, 2)
        lose(*lost)
        faults.start(*retired, *lost)
        group.former = retired
        sleep(4)
        group.former = []
        stage.recover()
        for server in retired:
            server.kill()


def restarts(found, dice):
    """A crashed server counts at once, unless its disk is not the one that it last wrote."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    faults, servers = stage.faults, stage.group.servers
    for crashing in (2, 4):
        away, *others = dice.sample(servers, 5)
        faults.kill(away, *others[:crashing])
        faults.start(*others[:crashing])
        stage.expect_progress(f"with one server away, and {crashing} restarted after kill -9")
        stage.recover()

    # The proofs in memory outlive each crash, but two disks go back by a moment, or are emptied.
    for lose, after_s in ((faults.roll_back, 0.2), (faults.roll_back, 3), (faults.wipe, 1)) * 2:
        *behind, first_lost, second_lost, only_copy = dice.sample(servers, 5)
        faults.cut_off(*behind)
        stage.expect_progress("with two servers cut off")
        faults.back_up(first_lost, second_lost)
        sleep(after_s)
        faults.kill(first_lost, second_lost, only_copy)
        lose(first_lost, second_lost)
        faults.heal()
        faults.start(first_lost, second_lost)
        sleep(2)
        faults.kill(first_lost, second_lost)  # a second crash must not turn doubt into trust
        faults.start(first_lost, second_lost)
        sleep(3)
        stage.recover()
    faults.black_out_and_read_disks()


def failovers(found, dice):
    """A leader fails in each way, and its heir soon after, while receivers resend what was unanswered."""
    stage, _ = with_a_past(found, dice, period_s=30, can_lose_power=True, equivocators=3)
    faults, group = stage.faults, stage.group

    def deafen(server):
        faults.cut_off(server, deaf_only=True)

    for blow in (faults.kill, faults.terminate, faults.pause, faults.cut_off, deafen, faults.lose_power):
        session = dice.choice(stage.bulk_senders).session
        leader = group.leader_of(session)
        blow(leader)
        stage.expect_progress("after a leader failed")
        faults.kill(group.heir_of(leader, session))
        stage.expect_progress("after its heir failed too")
        stage.recover()
    for asleep_s in (0.3, 0.5, 0.8, 2):  # about as long as its followers wait
        stage.read_as_it_wakes(
            group.leader_of(stage.bulk_senders[0].session), lambda s=asleep_s: sleep(s - 0.3)
        )
    stage.recover()
