"""Files are damaged: on voters and former voters, stopped and running, around moves and blackouts."""

import time
from time import sleep

from api import Connection
from group import wait_until
from harms import HARMS, delete, flip, truncate
from health import wipe_two_once_healthy
from pasts import with_a_past
from record import Answered, Read
from unsafe_recoveries import keep_five_copies, unsafe_recovery

HISTORY = "shards/*/*.par*"
ALL_BUT_THE_MARK = "[!w]*"  # a server refuses to start without that, and must be given an empty disk
FILES = ("log/*.raftlog", "log/[!0-9]*", "log/*", "checkpoint", HISTORY, "directory", ALL_BUT_THE_MARK)


def of_stopped_voters(found, dice, harm):
    """The newest reports are on three disks, and two of those are damaged and start before the third."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    stage.bound_backlogs()
    faults, servers = stage.faults, stage.group.servers
    for number, pattern in enumerate(FILES):
        *behind, first, second, only_copy = dice.sample(servers, 5)
        faults.cut_off(*behind)
        stage.expect_progress("with two servers cut off")
        if number % 2:
            faults.kill(*servers)  # which leaves their proofs in memory
        else:
            faults.black_out_and_read_disks()
        faults.damage(pattern, dice, first, second, harm=harm)
        faults.heal()
        faults.start(*behind, first, second)
        sleep(4)
        faults.start(only_copy)
        wipe_two_once_healthy(stage, dice, (first, second), f"after {harm.__name__} of {pattern}")
        stage.recover()


def flipped(found, dice):
    of_stopped_voters(found, dice, flip)


def truncated(found, dice):
    of_stopped_voters(found, dice, truncate)


def deleted(found, dice):
    of_stopped_voters(found, dice, delete)


def running(found, dice):
    """Files are harmed under running servers. A blackout then leaves them only what is on their disks."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    faults, servers = stage.faults, stage.group.servers
    for pattern in (HISTORY, "log/*", "checkpoint", ALL_BUT_THE_MARK, "*"):
        victims = dice.sample(servers, 2)
        faults.damage(pattern, dice, *victims, harm=delete)
        wipe_two_once_healthy(stage, dice, victims, f"after {pattern} was deleted", fresh=True)
        faults.lose_power(*servers)
        stage.recover()
    for harm in (flip, truncate):  # which `healthy` need not know of until they are read
        faults.damage("*", dice, *dice.sample(servers, 2), harm=harm)
        stage.read_whole_sessions(f"after {harm.__name__} of every file")
        faults.lose_power(*servers)  # with no count of copies, since two have just been destroyed
        stage.recover()


def moving(found, dice):
    """A blackout comes in the middle of a move, and two of those who come, go and stay are damaged."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    stage.bound_backlogs()
    faults, group = stage.faults, stage.group
    for harm in HARMS * 2:
        leaving, staying = dice.sample(group.servers, 2)
        coming = group.add(leaving.site)
        drain = group.spawn("drain", "drain", leaving.id)
        wait_until("a move", lambda new=coming: new.id in voters(group), every_s=0.02)
        sleep(dice.uniform(0, 0.5))
        faults.black_out_and_read_disks()
        drain.kill()
        victims = dice.sample([leaving, staying, coming], 2)
        faults.damage(dice.choice(["log/*.raftlog", ALL_BUT_THE_MARK]), dice, *victims, harm=harm)
        faults.start(*group.servers)
        stage.operate("remove", leaving.id)
        group.forget(leaving)
        leaving.kill()
        wipe_two_once_healthy(stage, dice, victims, f"after {harm.__name__} in a move")
        stage.recover()


def voters(group):
    """Of any log."""
    status = wait_until("a status", group.status)
    return {voter for log in [status["control"], *status["shards"]] for voter in log["voters"]}


def have_moves_ended(stage):
    replicas = [it for answer in stage.ask_each("/v1/replicas") for it in answer["replicas"]]
    return replicas and not any(it["others"] for it in replicas)


def revived(found, dice):
    """One present voter is damaged, and meets only four former ones."""
    among_the_initial_voters(found, dice, survivor_stays=True)


def revived_former(found, dice):
    """No present voter is damaged at all."""
    among_the_initial_voters(found, dice, survivor_stays=False)


def among_the_initial_voters(found, dice, survivor_stays):
    """Of the five initial voters, two died before every move and two are empty. The fifth is the survivor.

    Its log is damaged just where the moves begin, so that the five could take themselves for the voters.
    Nobody is removed, since a removal is signed and would give the game away.
    """
    stage = found([1] * 5, can_lose_power=True, honest=10, stragglers=2, equivocators=1, replace_after_s=3)
    faults, group = stage.faults, stage.group
    initial_voters = dice.sample(group.servers, 5)
    dead, survivor, drained = initial_voters[:2], initial_voters[2], initial_voters[3:]
    sleep(3)
    before_the_moves = survivor.disk.end_of_log()

    def replace(*servers):
        faults.lose_power(*servers)
        for server in servers:
            group.forget(server)
            group.add(server.site)
        wait_until("the dead to be replaced", lambda: not voters(group) & {server.id for server in servers})
        # Until a move has ended the dead are still outgoing voters, and one more loss would be a third.
        wait_until("the moves to end", lambda: have_moves_ended(stage))

    replace(*dead)
    if not survivor_stays:
        replace(survivor)
    for server in drained:
        group.add(server.site)
    for server in drained:
        stage.operate("drain", server.id)
        group.forget(server)
    gone = {server.id for server in initial_voters if server not in group.servers}
    wait_until(
        "history to leave the former voters",
        lambda: (s := group.status()) and not any(it["holds"] for it in s["servers"] if it["id"] in gone),
    )
    stage.expect_progress("after the moves")
    faults.lose_power(*group.servers, *drained)
    for server in (*dead, survivor):
        server.disk.back_up()
    group.replace_after_s = 300
    group.former = [server for server in initial_voters if server not in group.servers]

    rounds = [(harm, others) for harm in HARMS for others in ((), ("directory", "control/checkpoint"))]
    for harm, others in reversed(rounds):
        # Each round starts from the same blackout. Nobody else runs, so nobody else has seen another.
        faults.lose_power(*initial_voters)
        faults.roll_back(*dead, survivor)
        faults.wipe(*drained)
        faults.damage_log(harm, dice, survivor, before_the_moves)
        for pattern in others:
            faults.damage(pattern, dice, survivor, harm=harm)
        faults.start(*initial_voters)
        expect_silence(stage, initial_voters, "former voters", f"after {harm.__name__} of a log and {others}")

    faults.start(*(server for server in group.servers if not server.process))
    stage.expect_progress("with everyone back")
    stage.read_whole_sessions("with everyone back")
    former, group.former = group.former, []
    for server in former:
        stage.operate("remove", server.id)
        server.kill()
    wipe_two_once_healthy(stage, dice, [survivor], "after former voters came back")


def expect_silence(stage, servers, promise, when, for_s=8):
    since = time.monotonic()
    sleep(for_s)
    for server, driver in zip(servers, stage.honest, strict=False):
        if read := Connection(server.host, stage.reader_tls, timeout_s=1).read(driver.session):
            stage.record.add(read)
    acks = [answer for answer in stage.record[Answered] if answer.at > since and answer.ack.position]
    reads = [read for read in stage.record[Read] if read.began > since]
    stage.tried(promise, not acks + reads, f"nothing is acknowledged or read {when}: {(acks + reads)[:1]}")


def three_damaged(found, dice):
    """Beyond the limit: the only three copies of the newest reports are damaged, each in its own way."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    stage.bound_backlogs()
    faults, group = stage.faults, stage.group
    keep_five_copies(stage)
    *lost, first, second = dice.sample(group.servers, 5)
    shards = group.shards_with_three_on(lost)
    faults.cut_off(lost[0])
    stage.expect_progress("with a server cut off")
    safe_until = time.monotonic()
    faults.heal()
    stage.recover()
    faults.kill(first, second)
    stage.expect_progress("with two servers dead")
    places = [server.disk.end_of_log() for server in lost]
    stage.expect_progress("past the place of the damage")
    faults.lose_power(*lost)
    for server in group.servers:
        server.disk.back_up()

    for harm in HARMS:
        faults.roll_back(*group.servers)  # to the same blackout, which none has yet got past
        for server, place in zip(lost, places, strict=True):
            faults.damage_log(harm, dice, server, place)
        faults.start(*group.servers)
        expect_silence(stage, group.servers, "three damaged", f"after {harm.__name__} of three logs")
        condition = wait_until("a status", group.status)["condition"]
        stage.tried("three damaged", condition == "stalled", f"`status` says stalled, not {condition}")
        faults.lose_power(*group.servers)

    faults.start(first, second)
    unsafe_recovery(stage, lost, shards, safe_until)
    for server in lost:
        group.add(server.site)
    stage.finish_unsafe_recovery()
