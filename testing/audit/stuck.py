"""Disks that hang, fail or fill while their servers run on."""

from time import sleep

from api import Connection
from damage import HISTORY
from group import wait_until
from health import expect_no_harm, wipe_two_once_healthy
from pasts import with_a_past

WHOLE_DISK, ONLY_HISTORY = "/data/", "/shards/"

# Longer than evidence may be old, and than the checker then waits for an ack, so a false `healthy` shows.
LONG_ENOUGH_S = 30


def hung(found, dice):
    """The disk of a busy leader stops working in each way, with another server away."""
    stage, _ = with_a_past(found, dice, shimmed=True)
    faults, group = stage.faults, stage.group
    for how, where in (
        ("syncs hang", WHOLE_DISK),
        ("syncs hang", ONLY_HISTORY),
        ("syncs fail", WHOLE_DISK),
        ("syncs fail", ONLY_HISTORY),
        ("reads fail", ONLY_HISTORY),
        ("reads hang", ONLY_HISTORY),
    ):
        leader = group.leader_of(stage.bulk_senders[0].session)
        faults.kill(dice.choice([server for server in group.servers if server is not leader]))
        faults.afflict(how, where, leader)
        expect_to_strike(stage, leader)
        sleep(15 if how == "syncs hang" else 3)  # until a hung leader's memory is full
        expect_no_harm(stage, "stuck disks", f"while a leader's {how} in {where}")
        faults.mend()
        faults.start(*(server for server in group.servers if not server.process))
        wipe_two_once_healthy(stage, dice, [leader], f"after {how} in {where}", fresh=True)
        stage.recover()


def all_hung(found, dice):
    """With every server up, so that only the disks can keep `status` from saying `healthy`."""
    stage, _ = with_a_past(found, dice, shimmed=True)
    stage.bound_backlogs()
    faults, group = stage.faults, stage.group
    for count, how, where in (
        (1, "syncs hang", ONLY_HISTORY),
        (3, "syncs hang", WHOLE_DISK),
        (5, "syncs hang", ONLY_HISTORY),
        (5, "reads hang", ONLY_HISTORY),
        (5, "reads fail", ONLY_HISTORY),
    ):
        leader = group.leader_of(stage.bulk_senders[0].session)
        others = dice.sample([server for server in group.servers if server is not leader], count - 1)
        faults.afflict(how, where, leader, *others)
        expect_to_strike(stage, leader)
        sleep(LONG_ENOUGH_S)
        condition = (group.status() or {}).get("condition")
        stage.tried("health", condition != "healthy", f"not healthy while {how} in {where} on {count} disks")
        stage.recover()
        expect_no_harm(stage, "stuck disks", f"once {how} no more on {count} disks")


def expect_to_strike(stage, server):
    def has_struck():
        Connection(server.host, stage.reader_tls).read(stage.bulk_senders[0].session, limit=200)
        return server.dials.has_struck()

    wait_until("the fault to strike", has_struck)


def squeezed(found, dice):
    """Disks fill for a moment with a server away, and then stay nearly full while history is damaged."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    stage.bound_backlogs()
    faults, servers = stage.faults, stage.group.servers

    def make_room():
        for server in servers:
            server.disk.free()

    for count in (2, 4):
        away, *others = dice.sample(servers, 5)
        faults.kill(away)
        faults.fill(0, *others[:count])
        sleep(3)
        make_room()
        expect_no_harm(stage, "room", f"with one server away, after {count} disks were full")
        stage.recover()

    for reserves_left in (3, 1.5):
        victims = dice.sample(servers, 2)
        faults.fill(reserves_left, *servers)
        sleep(LONG_ENOUGH_S / 2)
        faults.kill(*victims)
        faults.damage(HISTORY, dice, *victims)
        faults.start(*victims)
        stage.read_whole_sessions("with full disks, two of them damaged")
        sleep(LONG_ENOUGH_S / 2)
        make_room()
        wipe_two_once_healthy(stage, dice, victims, "after full disks were damaged")
        stage.recover()
