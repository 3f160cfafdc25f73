"""Failovers, restarts and rebuilds at the moment that a shard makes a segment or a checkpoint."""

import os
import threading
import time

from group import TIMEOUT_S, Stalled, shard_of

LATEST_BLOW_S = 0.03


def flushes(found, dice):
    """Each blow lands as the leader's files change, just after a revocation or a rekey."""
    stage = found(
        [2, 2, 2], period_s=30, can_lose_power=True, honest=4, stragglers=2, bulk_senders=12, hoarders=16
    )
    faults, group = stage.faults, stage.group
    to_revoke = stage.hoarders[:8]

    def with_a_follower(leader):
        return leader, dice.choice([server for server in group.servers if server is not leader])

    def lose_disks(how):
        def blow(leader):
            victims = with_a_follower(leader)
            faults.kill(*victims)
            how(*victims)
            faults.start(*victims)

        return blow

    def kill_its_heir_too(leader):
        faults.kill(leader)
        faults.kill(group.heir_of(leader, session))

    blows = [
        faults.terminate,
        faults.pause,
        faults.cut_off,
        kill_its_heir_too,
        lambda leader: faults.lose_power(*with_a_follower(leader)),
        lambda _: faults.black_out_and_read_disks(),
        lose_disks(faults.wipe),
        lose_disks(faults.roll_back),
    ]
    faults.back_up(*group.servers)
    rounds = [(blow, by_call) for blow in blows for by_call in (False, True)]
    for number, (blow, by_call) in enumerate(dice.sample(rounds, len(rounds))):
        revoked = to_revoke.pop() if number % 2 else None
        session = (revoked or dice.choice(stage.bulk_senders)).session
        leader = group.leader_of(session)
        if revoked:
            stage.revoke(revoked)
        elif number % 4:
            stage.rekey()
        folder = leader.disk.data / "shards" / str(shard_of(session))
        files = files_in(folder)
        if by_call:
            threading.Thread(target=stage.flush, args=[dice.choice(group.servers)]).start()
        wait_for_a_change(folder, files)
        time.sleep(dice.choice([0, dice.uniform(0, LATEST_BLOW_S)]))
        blow(leader)
        time.sleep(3)
        stage.recover()
        if number % 5 == 4:
            faults.back_up(*group.servers)

    made, left = group.count_flushes()
    if left >= made:
        raise RuntimeError(f"{made} flushes left {left} segments, so no compaction was tested")
    print(f"  (the busiest shard made {made} flushes, compacted into {left} segments)", flush=True)


def files_in(folder):
    return {(entry.name, entry.inode()) for entry in os.scandir(folder)} if folder.exists() else set()


def wait_for_a_change(folder, files):
    began = time.monotonic()
    while files_in(folder) == files:
        if time.monotonic() - began > TIMEOUT_S:
            raise Stalled(f"waited {TIMEOUT_S} s for a flush")
        time.sleep(0.001)
