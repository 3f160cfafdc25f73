"""What is done to each group.

Only those that end in an unsafe recovery lose more than two disks between repairs.

Each takes a function that founds a group and puts it under load, and a seeded source of choices.
"""

from time import sleep

import attacks
from access import credentials, replaced
from damage import deleted, flipped, moving, revived, revived_former, running, three_damaged, truncated
from flushes import flushes
from growth import autosplit, known_issue_1561, new_sites, shrink
from health import advice, safe_to
from history import archive, coded, full
from keys import PAST_THE_LIMIT_S, blackouts, roots, tickets
from overload import bursts, flood, flood_archive, saturated, surge
from pasts import failovers, former, restarts
from regions import new_region, regions
from splits import split_blackouts, split_failovers, split_history, split_keys, split_surge
from stuck import all_hung, hung, squeezed
from unsafe_recoveries import lost_coded, lost_cold, lost_fresh, lost_fresh_settled, lost_twice


def routes(found, dice):
    """The README's tour, through the real router."""
    stage = found([2, 2, 2], routed=True, reboots=False)
    sleep(2)
    welcomes = sum(driver.welcomes for driver in stage.honest)
    for flap in (["--share", 0.3], ["--share", 0.5, "--to", 3], ["--share", 1, "--per-packet"]):
        stage.operate("flap", *flap)
        sleep(4)
        stage.expect_progress("after a flap")
    stage.tried("any server", welcomes == sum(d.welcomes for d in stage.honest), "flaps cause no handshake")
    stage.rekey()
    sleep(PAST_THE_LIMIT_S)
    stage.expect_progress("after a rekey")
    stage.tried(
        "any server", welcomes == sum(d.welcomes for d in stage.honest), "a rekey causes no handshake"
    )
    for _ in range(3):
        stage.faults.kill(*dice.sample(stage.group.servers, 2))
        stage.operate("flap", "--share", 0.3)
        sleep(2)
        stage.expect_progress("with any two servers dead")
        stage.recover()


def spray(found, dice):
    """An attacker who sprays one packet, against 50 servers."""
    stage = found([5] * 10, honest=8, stragglers=1)
    sleep(10)
    victims = dice.sample(stage.group.servers, 2)
    stage.faults.kill(*victims)
    stage.rekey()
    sleep(4)
    stage.faults.start(*victims)
    sleep(PAST_THE_LIMIT_S - 4)


def rekeys(found, dice):
    """Forced and fresh rekeys, each with whoever might not have heard of it."""
    stage = found([2, 2, 1], stragglers=8)
    faults, servers = stage.faults, stage.group.servers

    def leader():
        for straggler in stage.stragglers:
            straggler.clings = True
        return stage.group.leader_of(stage.stragglers[0].session)

    def outlast_the_old_key(already_s=0):
        sleep(PAST_THE_LIMIT_S - already_s)
        stage.recover()
        stage.renew_stragglers()

    # Some sleep through it, in case a key's last seconds are counted from its next use.
    faults.back_up(*servers)
    for straggler in stage.stragglers[4:]:
        straggler.asleep = True
    victim = leader()
    stage.rekey()
    faults.kill(victim)  # and in case a new leader counts them anew
    sleep(4)
    faults.start(victim)
    sleep(6)
    for straggler in stage.stragglers:
        straggler.asleep = False
    outlast_the_old_key(already_s=10)

    victim = leader()  # wakes to a socket full of packets that were sent in time
    stage.rekey()
    faults.pause(victim)
    sleep(10.2)
    faults.resume(victim)
    outlast_the_old_key(already_s=10)

    victim = leader()  # never hears of the rekey
    faults.cut_off(victim)
    stage.rekey(through=next(server for server in servers if server is not victim))
    outlast_the_old_key()

    leader()  # nobody keeps time, and two disks forget every rekey
    stage.rekey()
    faults.kill(*servers)
    faults.roll_back(*dice.sample(servers, 2))
    sleep(6)
    faults.start(*servers)
    outlast_the_old_key(already_s=6)

    victim = leader()  # and two know only the old secrets
    forgetful = dice.choice([server for server in servers if server is not victim])
    faults.cut_off(victim)
    stage.rekey(fresh=True, through=forgetful)
    faults.kill(forgetful)
    faults.wipe(forgetful)
    faults.start(forgetful)
    sleep(5)
    faults.heal()
    outlast_the_old_key(already_s=5)


def schedule(found, dice):
    """Scheduled rekeys every 20 s, overlapping partitions, pauses and restarts."""
    stage = found([2, 2, 2], period_s=20, stragglers=8)
    faults, servers = stage.faults, stage.group.servers
    sleep(32)
    faults.cut_off(*servers[:2])
    sleep(22)
    stage.recover()
    for cut_off_too in (True, False):
        victim = stage.group.leader_of(stage.honest[0].session)

        def while_others_take_over(victim=victim, cut_off_too=cut_off_too):
            if cut_off_too:
                faults.cut_off(victim)
            stage.expect_progress("with a leader paused")
            sleep(1)

        stage.read_as_it_wakes(victim, while_others_take_over)
        stage.recover()
    faults.cut_off(stage.group.leader_of(stage.honest[0].session), deaf_only=True)
    stage.expect_progress("with a leader that can send but not hear")
    stage.recover()
    for server in dice.sample(servers, 4):
        faults.kill(server)
        faults.start(server)
        sleep(3)
    faults.pause(*servers)
    sleep(12)


def disks(found, dice):
    """Blackouts under load, in the smallest group, where every disk matters to every shard."""
    stage = found([2, 2, 1], can_lose_power=True)
    faults, servers = stage.faults, stage.group.servers
    for lose in (faults.wipe, faults.roll_back) * 2:
        faults.back_up(*servers)
        sleep(2)
        *behind, first_lost, second_lost, only_copy = dice.sample(servers, 5)
        faults.cut_off(*behind)
        stage.expect_progress("with two servers cut off")
        sleep(2)
        faults.black_out_and_read_disks()
        # The newest reports are now on one disk, and the other four look like a majority.
        lose(first_lost, second_lost)
        faults.heal()
        faults.start(*behind, first_lost, second_lost)
        sleep(5)
        stage.recover()
    for _ in range(3):
        sleep(dice.uniform(1, 2))
        faults.black_out_and_read_disks()
        stage.recover()

    # If one never comes back from a blackout, removing it frees the rest.
    stage.group.add(site=3)
    stage.recover()
    faults.black_out_and_read_disks()
    dead = dice.choice(servers[:4])
    stage.group.forget(dead)
    faults.start(*stage.group.servers)
    stage.operate("remove", dead.id, "--yes")


def damage(found, dice):
    """Bits flip in every kind of file. Always on the same two disks, since damage may lie unseen."""
    stage = found([2, 2, 1], honest=8)
    sleep(20)
    stage.operate("compact")  # no shard need have filled a flush by itself
    # A server has the same piece of each of a shard's segments, so it may have only parts, or only parity.
    kinds = {server: {path.suffix for path in server.disk.data.rglob("*")} for server in stage.group.servers}
    victims = dice.sample([server for server in kinds if {".parquet", ".parity"} <= kinds[server]], 2)
    others = [server for server in stage.group.servers if server not in victims]
    for pattern in ("*.parquet", "*.parity", "*.raftlog", "checkpoint", "directory", "*"):
        stage.faults.kill(*victims)
        stage.faults.damage(pattern, dice, *victims)
        stage.recover()
        stage.faults.kill(*dice.sample(others, 2))  # so that the damaged ones lead, and answer queries
        sleep(5)
        stage.recover()


def chaos(found, dice):
    """Rounds of overlapping faults, drawn at random."""
    stage = found([2, 2, 2, 1], period_s=30, can_lose_power=True)
    faults, servers = stage.faults, stage.group.servers
    faults.back_up(*servers)
    for _ in range(7):
        may_lose_disks = dice.sample(servers, 2)
        for _ in range(8):
            server = dice.choice(servers + may_lose_disks)
            if not server.process:
                faults.start(server)
            elif server.frozen_at:
                faults.resume(server)
            elif server in may_lose_disks:
                faults.kill(server)
                dice.choice([faults.wipe, faults.roll_back])(server)
                faults.start(server)
            elif (draw := dice.random()) < 0.3:
                faults.heal()
                faults.cut_off(*dice.sample(servers, dice.randint(1, 3)), deaf_only=draw < 0.1)
            else:
                dice.choice([faults.kill, faults.pause, faults.lose_power])(server)
            sleep(dice.uniform(0.1, 1.8))
        stage.recover()
        if dice.random() < 0.5:
            stage.rekey()
        faults.back_up(dice.choice(servers))


def members(found, dice):
    """Vehicles are revoked, and servers come and go."""
    stage = found([2, 2, 2])
    faults, group = stage.faults, stage.group
    faults.back_up(*group.servers)
    revoked = [*stage.honest[:2], *stage.stragglers[:2]]
    stage.stragglers[0].clings = True
    victim = group.leader_of(stage.stragglers[0].session)
    for driver in revoked:
        stage.revoke(driver)
    for driver in stage.honest[:2]:
        driver.working = False
    faults.kill(*group.servers)
    faults.roll_back(victim, dice.choice([server for server in group.servers if server is not victim]))
    stage.recover()

    for site in (1, 2):
        group.add(site)
    stage.recover()
    drained, dead, stolen = group.servers[0], group.servers[2], group.servers[4]
    restarted = group.servers[1]
    faults.kill(restarted)
    faults.start(restarted)
    stage.operate("remove", drained.id)
    group.forget(drained)
    stage.recover()
    faults.kill(dead)
    group.forget(dead)
    stage.operate("remove", dead.id)
    stage.recover()
    attacks.with_a_stolen_server(stage, stolen)

    # Disks from before all of that, when the three were members.
    old = [group.servers[0], group.servers[1]]
    faults.kill(*old)
    faults.roll_back(*old)
    faults.start(*old, dead)
    sleep(5)


def hostile(found, dice):
    """Forged datagrams and API calls, while honest vehicles carry on."""
    stage = found([2, 2, 1], honest=8)
    attacks.with_a_lone_server(stage)
    attacks.on_datagrams(stage, dice)
    attacks.on_handshakes(stage)
    attacks.on_the_api(stage)


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        # The longer ones first, for when not all are played at once.
        *(autosplit, known_issue_1561, regions, new_sites, new_region, shrink),
        *(split_failovers, split_blackouts, split_keys, split_history, split_surge),
        *(surge, saturated, bursts, flood, flood_archive),
        *(roots, blackouts, tickets, hung, all_hung, squeezed, safe_to),
        *(flipped, truncated, deleted, running, moving, revived, revived_former, three_damaged),
        *(flushes, lost_twice, lost_cold, lost_fresh, lost_fresh_settled, lost_coded),
        *(coded, archive, full, former, restarts, failovers, credentials, replaced),
        *(disks, damage, chaos, schedule, rekeys, members, routes, hostile, spray, advice),
    )
}

# Each is expected to stall while it waits for this. All else that it does is judged as usual.
KNOWN_STALLS = {"known_issue_1561": "a shard to split by itself"}
