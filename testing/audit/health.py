"""`healthy` and `safe-to` as promises: an operator who watches the first, and acts on both at once."""

import random
import threading
import time
from time import sleep

from api import Connection
from group import TIMEOUT_S, Stalled, wait_until
from harms import delete
from pasts import with_a_past
from record import Queried, Verdict

EXIT_CODES = {"healthy": 0, "unproven": 3, "degraded": 4, "stalled": 5}
NOT_SAFE = 3


class Watcher(threading.Thread):
    """Asks for `status` throughout every scenario. After each `healthy` it queries until it is answered."""

    BETWEEN_S = 1.5
    QUERY_TIMEOUT_S = 15

    def __init__(self, stage):
        super().__init__(daemon=True)
        self._stage, self.stopping = stage, False

    def run(self):
        stage, queries = self._stage, []
        while not self.stopping:
            began, server = time.monotonic(), random.choice(stage.group.servers)
            code, status = stage.group.ask_status(server, timeout_s=5)
            if status:
                condition = status["condition"]
                stage.tried("health", code == EXIT_CODES[condition], f"`status` exits {code} if {condition}")
                stage.record.add(Verdict(began, time.monotonic(), condition, not stage.group.former))
                if condition == "healthy":
                    queries.append(threading.Thread(target=self._query, args=[began], daemon=True))
                    queries[-1].start()
            sleep(self.BETWEEN_S)
        for query in queries:
            query.join()

    def _query(self, asked):
        stage, read = self._stage, None
        server, driver = random.choice(stage.group.servers), random.choice(stage.honest)
        first = random.randint(len(stage.lost_beginnings.get(driver.session, [])), driver.acknowledged + 1)
        until = time.monotonic() + self.QUERY_TIMEOUT_S
        while not read and time.monotonic() < until:
            if self.stopping or server not in stage.group.servers:
                return
            read = Connection(server.host, stage.reader_tls, 5).read(driver.session, first, limit=50)
            sleep(0 if read else 0.3)
        if read:
            stage.record.add(read)
        stage.record.add(Queried(asked, time.monotonic(), driver.session, server.host, bool(read)))


def expect_no_harm(stage, promise, when):
    try:
        stage.expect_progress(when)
        stage.read_whole_sessions(when)
    except Stalled:
        stage.tried(promise, False, f"reports are taken and all history is read {when}")
        raise
    stage.tried(promise, True, when)


def wipe_two_once_healthy(stage, dice, suspects, when, fresh=False):
    """Takes the first `healthy` at its word, and spares the disks that it may be wrong about.

    A plain `status` may predate a fault that has stopped no server, so that calls for a `fresh` one.
    """
    group, faults = stage.group, stage.faults
    lost = dice.sample([server for server in group.servers if server not in suspects], 2)
    if fresh:
        group.command("status", "--wait", "--timeout", f"{TIMEOUT_S - 5}s")
    else:
        wait_until("`healthy`", lambda: (group.status() or {}).get("condition") == "healthy", every_s=0.05)
    faults.kill(*lost)
    faults.wipe(*lost)
    expect_no_harm(stage, "two disks", f"with two disks wiped at the first `healthy` {when}")


def safe_to(found, dice):
    """Whatever `safe-to` agrees to is done, and then as many more servers fail as it had allowed for."""
    stage, _ = with_a_past(found, dice, can_lose_power=True, shimmed=True)
    faults, group = stage.faults, stage.group

    def restarted(*steps):
        def trouble(server):
            for step in steps:
                step(server)
            faults.start(server)

        return trouble

    def hang(server):
        faults.afflict("syncs hang", "/data/", server)

    def lose_history(server):
        faults.damage("shards/*/*.par*", dice, server, harm=delete)

    lasting = (faults.kill, faults.pause, faults.cut_off, hang)
    passing = (restarted(faults.lose_power), restarted(faults.kill, faults.wipe), lose_history)
    for trouble in lasting + passing:
        troubled, target, next_to_fail = dice.sample(group.servers, 3)
        action = "wipe" if trouble is lose_history else dice.choice(["stop", "wipe"])
        trouble(troubled)
        # Asked at once, while all that is on record still says that the group is well.
        if trouble in passing:
            group.command("safe-to", action, target.id, "--wait", "--config", target.folder / "server.toml")
        elif group.run_once(["safe-to", action, target.id, "--server", target.id]).returncode == NOT_SAFE:
            stage.tried("safe-to", True, "it refuses while another server is out")
            group.command("safe-to", action, target.id, "--spare", 0, "--wait", "--server", target.id)
            next_to_fail = None
        faults.kill(*filter(None, (target, next_to_fail)))
        if action == "wipe":
            faults.wipe(target)
        expect_no_harm(stage, "safe-to", f"after `safe-to {action}` agreed, despite {trouble.__name__}")
        stage.recover()


def advice(found, dice):
    """An empty initial voter starts before most others, and must not take the old voters for the new."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    faults, group = stage.faults, stage.group
    initial_voter, other_initial_voter, newcomer, *_ = group.servers
    faults.lose_power(*group.servers)
    faults.wipe(initial_voter, newcomer)
    faults.start(initial_voter, other_initial_voter, newcomer)
    sleep(10)
    for server in (initial_voter, other_initial_voter, newcomer):
        said = wait_until("a status", lambda s=server: group.status(s))["advice"]
        is_sound = not any("unsafe-recover" in line for line in said)
        stage.tried("health", is_sound, f"server {server.id} advises no unsafe recovery of two disks: {said}")
