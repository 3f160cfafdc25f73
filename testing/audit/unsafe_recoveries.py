"""Three of a shard's servers learn things that the other two never hear of, and are then abandoned."""

import re
import time
from time import sleep

from api import Connection
from group import shard_of, wait_until
from pasts import with_a_past
from record import Abandoned, Answered, Granted

PERIOD_S = 45
HOARDING_S = 8
FLEET = {"honest": 8, "stragglers": 4, "bulk_senders": 4, "hoarders": 10}


def lost_twice(found, dice):
    """In a group of eight, where other shards must lose nothing. The second time, a newcomer may go too."""
    stage = found([2, 2, 2, 2], period_s=PERIOD_S, can_lose_power=True, **FLEET)
    faults, group = stage.faults, stage.group
    keep_five_copies(stage)
    for kept, undone in (stage.hoarders[:2], stage.hoarders[2:4]):
        shard = shard_of(stage.hoarders[-1].session)
        voters = next(s["voters"] for s in group.status()["shards"] if s["id"] == {"shard": shard})
        *lost, best, stale = dice.sample([server for server in group.servers if server.id in voters], 5)
        bystanders = [server for server in group.servers if server.id not in voters]
        shards = group.shards_with_three_on(lost)
        wait_for_a_new_period(stage)
        stage.revoke(kept)

        # With one of the doomed cut off, every ack needs a survivor, and only one survivor can be reached.
        faults.cut_off(lost[0], stale)
        stage.expect_progress("with two servers cut off")
        safe_until = time.monotonic()
        faults.heal()
        faults.cut_off(best, stale)
        learn_in_secret(stage, undone, through=lost[1])
        restart(stage, bystanders)  # for ranges of nonces

        faults.kill(*lost)
        faults.heal()
        unsafe_recovery(stage, lost, shards, safe_until)
        for server in lost:
            group.add(server.site)
        carry_on(stage, undone)
        faults.black_out_and_read_disks()
        stage.recover()


def lost_cold(found, dice):
    """In the smallest group. The two that are left start from old disks, so that nobody remembers."""
    stage = found([2, 2, 1], period_s=PERIOD_S, **FLEET)
    faults, group = stage.faults, stage.group
    keep_five_copies(stage)
    *lost, first, second = dice.sample(group.servers, 5)
    shards = group.shards_with_three_on(lost)
    wait_for_a_new_period(stage)
    faults.cut_off(lost[0])
    stage.expect_progress("with a server cut off")
    safe_until = time.monotonic()
    faults.back_up(first, second)
    faults.heal()
    for server in group.servers:
        restart(stage, [server])
        group.wait_until_repaired()
    learn_in_secret(stage, stage.hoarders[0], through=lost[0])

    faults.kill(*group.servers)
    faults.roll_back(first, second)
    faults.start(first, second)
    unsafe_recovery(stage, lost, shards, safe_until)
    since = time.monotonic()
    sleep(6)
    acks = [answer for answer in stage.record[Answered] if answer.at > since and answer.ack.position]
    stage.tried("unsafe recovery", not acks, f"two servers acknowledge nothing: {acks[:1]}")
    for server in lost:
        group.add(server.site)
    carry_on(stage, stage.hoarders[0])


def lost_fresh_settled(found, dice):
    """As lost_fresh, but a voter's return is saved before two more are cut off, so bug 813 cannot stop it."""
    lost_fresh(found, dice, is_settled=True)


def lost_fresh(found, dice, is_settled=False):
    """Only the lost know of a fresh rekey, whose handshake key the vehicles have already stored."""
    stage = found([2, 2, 1], **FLEET)
    faults, group = stage.faults, stage.group
    keep_five_copies(stage)
    *lost, first, second = dice.sample(group.servers, 5)
    shards = group.shards_with_three_on(lost)
    faults.cut_off(lost[0])
    stage.expect_progress("with a server cut off")
    safe_until = time.monotonic()
    faults.heal()
    if is_settled:
        stage.recover()
    faults.cut_off(first, second)
    stage.rekey(fresh=True, through=lost[0])
    wait_until(
        "every vehicle to learn the new handshake key",
        lambda: all(driver.vehicle.credentials.handshake_key.id.series == 1 for driver in stage.honest),
    )
    stage.expect_progress("under the new series")

    faults.kill(*lost)
    faults.heal()
    unsafe_recovery(stage, lost, shards, safe_until)
    for server in lost:
        group.add(server.site)
    stage.finish_unsafe_recovery()
    stage.recover()
    sleep(12)


def lost_coded(found, dice):
    """Coded history does not outlive three disks. What is gone must be named, and never answered short."""
    stage, _ = with_a_past(found, dice, can_lose_power=True, honest=12)
    faults, group = stage.faults, stage.group
    lost = dice.sample(group.servers, 3)
    shards = group.shards_with_three_on(lost)
    stage.operate("compact")
    faults.cut_off(lost[0])  # from now on nothing is coded, so nothing newer may be lost with the old
    stage.expect_progress("with a server cut off")
    earlier = {}
    for driver in stage.drivers:
        earlier[driver.session] = wait_until("a query", lambda d=driver: stage.try_read(d)).reports
    stage.expect_progress("after those queries")
    sleep(5)

    faults.kill(*lost)
    safe_until = time.monotonic()  # every ack since the cut has needed a survivor
    faults.heal()
    unsafe_recovery(stage, lost, shards, safe_until)
    for server in lost:
        group.add(server.site)
    stage.finish_unsafe_recovery()
    stage.recover()

    said = (group.logs / "unsafe-recover.log").read_text()
    named = [(int(a, 16), int(b, 16)) for a, b in re.findall(r"sessions (\w{16}) to (\w{16})", said)]
    connection = Connection(group.servers[0].host, stage.reader_tls, timeout_s=20)
    for session, reports in earlier.items():
        path = f"/v1/sessions/{session:016x}/reports"
        status = wait_until("an answer", lambda p=path: {connection.call("GET", p)[0]} & {200, 410}).pop()
        is_named = any(first <= session <= last for first, last in named)
        stage.tried(
            "unsafe recovery", status == 200 or is_named, f"session {session:016x} is whole, or is named"
        )
        if status == 200:  # the checker holds these to the whole history, so a short answer fails
            for read in filter(None, (connection.read(session, limit=1), connection.read(session))):
                stage.record.add(read)
        if is_named:
            stage.lost_beginnings[session] = reports
    stage.tried("unsafe recovery", 0 < len(stage.lost_beginnings), "three lost disks cost some coded history")
    faults.black_out_and_read_disks()
    stage.recover()
    stage.skip_lost_history()


def keep_five_copies(stage):
    """Only then does an unsafe recovery promise to lose nothing that a survivor had."""
    stage.operate("redundancy", "five-copies")
    stage.recover()


def wait_for_a_new_period(stage):
    """So that the keys which hoarders derive ahead of time begin only after the unsafe recovery."""
    now = time.monotonic()
    grant = stage.record[Granted][-1]
    sleep((grant.end_of(grant.clock.epoch.period) - now) % PERIOD_S + 1)


def learn_in_secret(stage, revoked, through):
    """A rekey, a revocation and many handshakes. Half the hoarders then leave their sessions as they are."""
    stage.expect_progress("through the doomed servers")
    stage.rekey(through=through)
    stage.revoke(revoked, through=through)
    for hoarder in stage.hoarders:
        hoarder.between_spells_s = (0.7, 1)
    sleep(HOARDING_S)
    for hoarder in stage.hoarders:
        hoarder.between_spells_s = (1, 7)
    for driver in stage.hoarders[::2] + stage.stragglers[::2]:
        driver.clings = True


def restart(stage, servers):
    stage.faults.kill(*servers)
    stage.faults.start(*servers)
    sleep(2)


def unsafe_recovery(stage, lost, shards, safe_until):
    sleep(2)
    members = len(stage.group.status()["servers"])
    stage.group.run_once(["unsafe-recover", *(server.id for server in lost)])
    unchanged = len(stage.group.status()["servers"]) == members
    stage.tried("unsafe recovery", unchanged, "without --yes, nobody is removed")
    stage.unsafe_recovery(lost, shards, safe_until)
    if len(stage.group.servers) < 5:
        # The operating guide's next step is `add`, so the command must return, or else ask for that.
        sleep(5)
        said = (stage.group.logs / "unsafe-recover.log").read_text()
        stage.tried(
            "unsafe recovery",
            not stage.group.is_running("unsafe-recover") or "`wrenfield add`" in said,
            f"`unsafe-recover` returns or says to add servers: {said!r}",
        )


def carry_on(stage, revoked):
    """Repeats the revocation, has every server take new nonces, and waits for the next period's keys."""
    stage.finish_unsafe_recovery()
    stage.recover()
    stage.revoke(revoked)
    for pair in zip(stage.group.servers[::2], stage.group.servers[1::2], strict=False):
        restart(stage, pair)
        stage.recover()
    hoarded = (grant for grant in stage.record[Granted] if grant.at < stage.record[Abandoned][-1].at)
    sleep(max(0, max(grant.end_of(grant.clock.epoch.period) for grant in hoarded) + 10 - time.monotonic()))
    for driver in stage.hoarders + stage.stragglers:
        driver.clings = False
