"""History that is no longer on five disks: erasure coded, archived, or short of room."""

import shutil
import time
from contextlib import contextmanager
from time import sleep

from attacks import flip
from group import wait_until
from pasts import with_a_past
from record import Answered, Fault

OVER_QUOTA, DISKS_FULL = 1, 2


def coded(found, dice):
    """Two disks are lost at a time, again and again, and everything is read while they are gone."""
    stage, _ = with_a_past(found, dice, can_lose_power=True, bulk_senders=8)
    faults, servers = stage.faults, stage.group.servers

    def site(number):
        return [server for server in servers if server.site == number]

    lose_and_read(stage, dice.sample(servers, 2), "after flushes")
    stage.operate("compact")
    lose_and_read(stage, site(1), "after a compaction")
    lose_and_read(stage, site(2), "just after a repair")

    # Pieces that two servers have never been sent cannot be counted on.
    for compacting in (False, True):
        *behind, first_lost, second_lost, only_copy = dice.sample(servers, 5)
        faults.cut_off(*behind)
        sleep(8)
        if compacting:
            stage.group.run_once(["compact", "--server", only_copy.id], timeout_s=5)
        faults.black_out_and_read_disks()
        faults.wipe(first_lost, second_lost)
        stage.recover()
        stage.read_whole_sessions("after two of the three that had it lost their disks")

    for scheme in ("five-copies", "coded"):
        stage.operate("redundancy", scheme)
        sleep(dice.uniform(0, 1))
        lose_and_read(stage, dice.sample(servers, 2), f"in the change to {scheme}")

    # One goes for good, and another loses its disk while the pieces move.
    dead, wiped = dice.sample(servers, 2)
    stage.group.add(dead.site)
    faults.kill(dead, wiped)
    faults.wipe(wiped)
    faults.start(wiped)
    stage.group.forget(dead)
    stage.operate("remove", dead.id, "--yes")
    stage.recover()
    lose_and_read(stage, dice.sample(stage.group.servers, 2), "after a replacement")


def lose_and_read(stage, lost, when):
    stage.faults.kill(*lost)
    stage.faults.wipe(*lost)
    stage.read_whole_sessions(f"with two disks lost {when}")
    stage.tried("history", True, f"every session is read with two disks lost {when}")
    stage.recover()


def archive(found, dice):
    """History moves to a folder within seconds. The folder then vanishes, and its objects come to harm."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    faults, group = stage.faults, stage.group
    lake, elsewhere = stage.archive_to_a_folder(), group.scratch / "elsewhere"

    def wait_for_more_in_it():
        before = wait_until("a status", group.status)["archive"]["bytes"]
        wait_for_status(group, "more history in the archive", lambda s: s["archive"]["bytes"] > before)

    def read_what_can_be(harm):
        """The checker sees to it that whatever is answered is right, and whole."""
        refused = [driver for driver in stage.honest if not stage.try_read(driver)]
        stage.tried("archive", refused, f"some read needs the archive, and fails, when {harm}")
        stage.expect_progress(f"when {harm}")

    wait_for_more_in_it()
    lose_and_read(stage, dice.sample(group.servers, 2), "with an archive")
    for _ in range(2):  # in the middle of an upload
        objects = set(lake.rglob("*.parquet*"))
        wait_until("an upload", lambda objects=objects: set(lake.rglob("*.parquet*")) - objects)
        faults.black_out_and_read_disks()
        faults.wipe(*dice.sample(group.servers, 2))
        stage.recover()
    wait_for_more_in_it()

    stage.record.add(Fault(time.monotonic(), "archive outage", []))
    lake.rename(elsewhere)
    wait_for_status(group, "`status` to see the outage", lambda status: status["condition"] == "degraded")
    read_what_can_be("the archive is gone")
    lost = dice.sample(group.servers, 2)
    faults.kill(*lost)
    faults.wipe(*lost)
    faults.start(*lost)
    sleep(10)
    stage.expect_progress("with two disks lost while the archive is gone")
    stage.tried("archive", not lake.exists(), "servers do not create the folder")
    shutil.rmtree(lake, ignore_errors=True)  # as a folder that is mounted again would hide it
    elsewhere.rename(lake)
    stage.recover()
    wait_for_more_in_it()

    harms = {
        "objects are missing": lambda content: None,
        "objects are cut short": lambda content: content[: len(content) // 2],
        "objects have flipped bits": lambda content: flip_in_every_kib(content, dice),
    }
    for harm, alter in harms.items():
        stage.record.add(Fault(time.monotonic(), "damaged archive", []))
        with altered(lake, alter):
            read_what_can_be(harm)
            wait_for_status(group, f"`status` to say that {harm}", lambda s: s["archive"]["damaged"])
        stage.read_whole_sessions("once the objects are back")
        stage.recover()


@contextmanager
def altered(lake, alter):
    originals = {path: path.read_bytes() for path in lake.rglob("*.parquet")}
    for path, content in originals.items():
        if content := alter(content):
            path.write_bytes(content)
        else:
            path.unlink()
    yield
    for path, content in originals.items():
        path.write_bytes(content)


def flip_in_every_kib(content, dice):
    blocks = (content[at : at + 1024] for at in range(0, len(content), 1024))
    return b"".join(flip(block, dice.randrange(8 * len(block))) for block in blocks)


def wait_for_status(group, what, condition):
    wait_until(what, lambda: (status := group.status()) and condition(status))


def full(found, dice):
    """Something else fills real disks, in a group with nowhere to move replicas to. Then a tight quota."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    faults, servers = stage.faults, stage.group.servers

    def make_room():
        for server in servers:
            server.disk.free()
        stage.recover()

    def wait_for_busy(reason, what):
        answers, since = stage.record[Answered], len(stage.record[Answered])
        wait_until(what, lambda: any(answer.ack.reason == reason for answer in answers[since:]))
        stage.tried("room", True, what)

    for reserves_left in (1.5, 0):
        leader = stage.group.leader_of(stage.bulk_senders[0].session)
        faults.fill(reserves_left, leader, dice.choice([s for s in servers if s is not leader]))
        sleep(8)
        stage.expect_progress(f"with {reserves_left} reserves left on two disks")
        stage.read_whole_sessions("with two disks full")
        make_room()
        lose_and_read(stage, dice.sample(servers, 2), "after others were full")

    faults.fill(3, *servers)
    wait_for_busy(DISKS_FULL, "vehicles to be told that the disks are full")
    stage.read_whole_sessions("while reports are refused")
    stage.rekey()
    faults.black_out_and_read_disks()
    faults.start(*servers)
    stage.read_whole_sessions("after a blackout with low disks")
    make_room()

    faults.fill(0, *servers)
    sleep(8)
    faults.black_out_and_read_disks()
    make_room()

    stage.operate("quota", "--reports-per-s", 3, "--backlog", 10)
    wait_for_busy(OVER_QUOTA, "vehicles to be told that they are over their quota")
    faults.kill(stage.group.leader_of(stage.bulk_senders[0].session))
    stage.expect_progress("under a tight quota")
    stage.operate("quota", "--reports-per-s", 200, "--backlog", 50000)
