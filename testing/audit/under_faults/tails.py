"""`--also tails`: the group says how much its store lacks, and a restore from the store alone is held to that."""

import math
import time
from time import time as now
from typing import Any

import counters
from judge import Stuck

GAUGE, PROMISED_S = "wrenfield_archive_lacks_seconds", 600
# The gauge is in whole seconds, and goes by the group's dates.
SLACK_S = 3


def await_a_claim(stage: Any) -> None:
    """Until every shard says that the store has all that was saved before this call. Vehicles go on reporting."""
    began = now()
    while (asked := now()) < began + PROMISED_S:
        gauges = [it for server in stage.members for it in counters.read(stage, server) if GAUGE in it[0]]
        lacks = list({name: it for name, it in gauges if not math.isnan(it)}.values())
        shards = stage.g.status().get("shards")
        if shards and len(lacks) == len(shards) and (until := asked - max(lacks) - SLACK_S) > began:
            stage.say(f"the store is said to lack {max(lacks):.0f} s")
            stage.record(
                "counted", totals={"claims with the default tails": int("settings" not in stage.options.also)}
            )
            return stage.record("in_the_store", until=until)
        time.sleep(2)
    raise Stuck(f"the store lacks reports that are over ten minutes old: {lacks}")
