"""What the operator is told of the group's health, and which servers were down meanwhile."""

import json
from time import time as now

from rig import Rig


class WatchedRig(Rig):
    """It knows since when each server that it has killed has been dead."""

    def __init__(self, *args, **options):
        self.killed_at, self.before_a_start = {}, None
        super().__init__(*args, **options)

    def kill(self, *servers):
        super().kill(*servers)
        self.killed_at.update(dict.fromkeys(servers, now()))

    def start(self, *servers):
        for server in servers:
            self.killed_at.pop(server, None)
            self.before_a_start(server)
        super().start(*servers)

    def dead(self):
        return set(self.killed_at.copy().items())


class Statuses:
    """A part of a `Stage`. It records no answers of a group that is still on the formats of 0.1.0 or 0.2.0."""

    listed = frozenset()  # The servers of the last healthy status.

    def ask_for_status(self, *flags, timeout):
        """Gives what the command did, and the facts to record of it, if any."""
        is_recorded, killed, t0 = self.world.value["has_every_feature"], self.g.dead(), now()
        done = self.g.run("status", *flags, timeout=timeout)
        down = [it for it in killed & self.g.dead() if it[0] in self.members - self.told_to_leave]
        return done, is_recorded and {"t0": t0, "code": done.returncode, "down": down}

    def becomes_healthy(self):
        listed = self.listed  # Any other server may be one whose `add` has yet to take effect.
        done, facts = self.ask_for_status("--wait", "--timeout", "15s", timeout=120)
        if facts:
            self.record("waited", **{**facts, "down": [it for it in facts["down"] if it[0] in listed]})
        return done.returncode == 0

    def look_at_status(self, dice):
        through = dice.choice([[], ["--server", dice.choice(sorted(self.members))]])
        done, facts = self.ask_for_status("--json", *through, timeout=10)
        if not (facts and done.stdout):
            return
        status = json.loads(done.stdout)
        sites = {server["id"]: server["site"] for server in status["servers"]}
        self.record(
            "status",
            **{**facts, "down": [it for it in facts["down"] if it[0] in sites]},
            condition=status["condition"],
            claims={name: claim["standing"] for name, claim in status["claims"].items()},
            logs=[
                {"is_open": log["role"] == "open", "voters": log["voters"]}
                for log in [*status["shards"], status["control"]]
            ],
            sites=sites,
        )
        if status["condition"] == "healthy":
            self.listed = frozenset(sites)
