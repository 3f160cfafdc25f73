"""Shards split under load, several deep, and something fails at each step of the way."""

import json
import random
import time
from time import sleep

from api import Connection
from drivers import Surger
from group import shard_of, wait_until
from history import lose_and_read, wait_for_status
from keys import PAST_THE_LIMIT_S
from overload import FLUSH_S, HURTABLE, expect_calm, let_it_stand, surging
from record import Answered, Fault, Split

FLEET = {"honest": 6, "stragglers": 4, "equivocators": 2, "bulk_senders": 8, "hoarders": 8}
STEPS = ("listed", "bootstrapped", "ready", "closed", "open")
SYNC_S = 0.04  # or a step would be over before it was seen
RETAINED_S = 30


class Splitting:
    """A split of the shard that holds a session, watched through one server."""

    def __init__(self, stage, session):
        self._stage, self._root = stage, shard_of(session)
        self._connection = Connection(stage.group.servers[0].host, stage.reader_tls)
        self.parent, self._depth = wait_until("an open shard", lambda: self._open_shard_of(session))
        self.leader = stage.group.leader_of_log({"shard": self.parent})
        self.control_leader = stage.group.leader_of_log("control")
        self._connection = Connection(self.leader.host, stage.reader_tls)
        self.children = []

    def run_until(self, step):
        stage = self._stage
        stage.faults.slow("syncs", SYNC_S, *stage.group.servers)
        stage.record.add(Split(time.monotonic(), self._root, self._depth + 1))
        stage.group.spawn("split", "split", self.parent)
        wanted = STEPS.index(step)
        reached = wait_until(f"a split to be {step}", lambda: self._steps_done()[wanted:], every_s=0.003)
        stage.record.add(Fault(time.monotonic(), f"split that was {reached[-1]}", []))
        if step == "ready":  # the parent's Close cannot be seen until it has committed
            sleep(random.uniform(0, 3 * SYNC_S))

    def first_voters_of_children(self):
        """They are the likeliest to lead."""
        ids = {child["placement"]["initial_voters"][0] for child in self.children}
        return [server for server in self._stage.group.servers if server.id in ids]

    def finish(self, when):
        self._stage.operate("split", self.parent)
        self._stage.expect_progress("after a split", self._stage.ordinary())
        self._stage.tried("split", True, when)

    def _steps_done(self):
        shards = self._shards()
        self.children = [shard for shard in shards.values() if shard["parent"] == self.parent]
        replicas = self._get("/v1/replicas").get("replicas", [])
        done = [
            self.children,
            any(child["bootstrap"] for child in self.children),
            any(child["phase"] != "pending" for child in self.children),
            any(r["log"] == {"shard": self.parent} and "closed" in r["stage"] for r in replicas),
            any(child["phase"] == "open" for child in self.children),
        ]
        return STEPS[: max((n + 1 for n, is_done in enumerate(done) if is_done), default=0)]

    def _open_shard_of(self, session):
        for id, shard in self._shards().items():
            prefix, depth, low_bits = (shard["bucket"][key] for key in ("prefix", "depth", "low_bits"))
            if shard["phase"] == "open" and (prefix, low_bits) == (self._root, session % 2**depth):
                return id, depth
        return None

    def _shards(self):
        shards = self._get("/v1/directory").get("layout", {}).get("shards", {})
        return {int(id): shard for id, shard in shards.items()}

    def _get(self, path):
        status, body = self._connection.call("GET", path)
        return json.loads(body) if status == 200 else {}


def rounds(stage, dice, blows, times=2):
    """Every step so many times, and every blow. Four splits are of one vehicle's shard, to go deep."""
    count = times * len(STEPS)
    sessions = [stage.bulk_senders[0].session] * 4 + [d.session for d in dice.sample(stage.hoarders, 6)]
    steps, blows = dice.sample(STEPS * times, count), dice.sample((blows * count)[:count], count)
    return zip(sessions, steps, blows, strict=False)


def split_failovers(found, dice):
    """Those who carry a split forward fail, and the vehicles are served before they return."""
    stage = found([2, 2, 2], period_s=30, **FLEET, **HURTABLE)
    faults = stage.faults
    stage.bound_backlogs()
    blows = [
        lambda split: faults.kill(split.leader),
        lambda split: faults.pause(split.leader),
        lambda split: faults.cut_off(split.leader),
        lambda split: faults.lose_power(*{split.leader, split.control_leader}),
        lambda split: faults.kill(*split.first_voters_of_children()),
    ]
    stage.leave_cursors(pages=0)
    for number, (session, step, blow) in enumerate(rounds(stage, dice, blows)):
        if number in (0, 2):
            stage.leave_cursors(pages=2)
        split = Splitting(stage, session)
        split.run_until(step)
        blow(split)
        faults.mend()
        sleep(2)
        stage.expect_progress(f"after a failure in a split that was {step}")
        stage.revive()
        split.finish(f"after a failover once it was {step}")
        stage.recover()


def split_blackouts(found, dice):
    """Every server stops at once, and two come back knowing nothing of the split, or nothing at all."""
    stage = found([2, 2, 1], **FLEET, **HURTABLE)
    faults, servers = stage.faults, stage.group.servers
    stage.bound_backlogs()

    def black_out_and(lose):
        def blow():
            faults.black_out_and_read_disks()
            lose(*dice.sample(servers, 2))

        return blow

    blows = [
        faults.black_out_and_read_disks,
        lambda: faults.kill(*servers),
        black_out_and(faults.wipe),
        black_out_and(faults.roll_back),
    ]
    stage.leave_cursors(pages=1)
    for session, step, blow in rounds(stage, dice, blows):
        faults.back_up(*servers)
        split = Splitting(stage, session)
        split.run_until(step)
        blow()
        faults.mend()
        stage.revive()
        split.finish(f"after a blackout once it was {step}")
        stage.recover()


def split_keys(found, dice):
    """Keys change and vehicles are revoked at each step. No child may be more lenient than its parent."""
    stage = found([2, 2, 1], **FLEET | {"stragglers": 12}, **HURTABLE)
    faults = stage.faults
    stage.bound_backlogs()
    revoked = dice.sample(stage.hoarders, len(STEPS))
    for step, driver, fresh in zip(STEPS, revoked, dice.sample([True, False] * 3, 5), strict=True):
        split = Splitting(stage, driver.session)
        split.run_until(step)
        stage.revoke(driver)
        faults.kill(split.leader)
        stage.revive()
        split.finish(f"with a revocation once it was {step}")
        stage.recover()

        for straggler in stage.stragglers:
            straggler.clings = True
        split = Splitting(stage, dice.choice(stage.stragglers).session)
        split.run_until(step)
        stage.rekey(fresh)
        faults.kill(*split.first_voters_of_children())
        stage.revive()
        sleep(PAST_THE_LIMIT_S)
        split.finish(f"with a rekey once it was {step}")
        stage.recover()
        stage.renew_stragglers()


def split_history(found, dice):
    """A vehicle's history lies in five shards. It is coded, archived, read with disks lost, and expires."""
    stage = found([2, 2, 1], **FLEET, **HURTABLE)
    group, session = stage.group, stage.bulk_senders[0].session
    stage.bound_backlogs()

    def split_once():
        split = Splitting(stage, session)
        split.run_until("closed")
        stage.faults.mend()
        split.finish("with nothing else amiss")
        sleep(4)

    for _ in range(2):
        split_once()
    stage.operate("compact")
    stage.recover()
    lose_and_read(stage, dice.sample(group.servers, 2), "from closed shards")

    stage.archive_to_a_folder()
    split_once()
    root = {"shard": shard_of(session)}
    wait_for_status(
        group,
        "a closed shard's history in the archive",
        lambda status: any(shard["id"] == root and shard["archived_bytes"] for shard in status["shards"]),
    )
    lose_and_read(stage, dice.sample(group.servers, 2), "from closed shards, with an archive")

    stage.retain(RETAINED_S)
    split_once()
    stage.faults.kill(dice.choice(group.servers))
    wait_until("reports to expire", lambda: (read := stage.try_read(stage.bulk_senders[0])) and read.expired)
    stage.recover()
    sleep(RETAINED_S / 2)
    stage.end_retention()


def split_surge(found, dice):
    """An overloaded shard is split, as an operator would, and its leader fails."""
    stage = found([2, 2, 1], surgers=80, **FLEET | {"bulk_senders": 0, "hoarders": 2}, **HURTABLE)
    stage.leave_cursors(pages=1)
    stage.faults.slow("flushes", FLUSH_S, *stage.group.servers)
    with surging(stage, Surger.BACKLOG):
        let_it_stand(stage, Answered, for_s=2)
        for step in dice.sample(STEPS[2:], 2):
            split = Splitting(stage, stage.surgers[0].session)
            split.run_until(step)
            stage.faults.kill(split.leader)
            sleep(2)
            stage.revive()
            split.finish(f"in overload, after a failover once it was {step}")
    expect_calm(stage)
