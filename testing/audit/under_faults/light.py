"""`--also light`, and counts that show whether a run used light voters and relays at all."""

import contextlib
import time
from collections import Counter
from typing import Any

from https import call
from world import spawn

COUNTERS = "wrenfield_light_voter_wakes_total", "wrenfield_appends_relayed_total"
# The last reading of each counter, by process.
readings: dict[tuple[str, int], float] = {}


def turn_on(stage: Any) -> None:
    if "light" in stage.options.also:
        stage.insist("redundancy", "light")


def count_savings(stage: Any) -> None:
    """Counters end with their process, so they are read all the time."""

    def watch() -> None:
        while True:
            time.sleep(2)
            for server, process in stage.g.servers.copy().items():
                with contextlib.suppress(OSError):
                    readings.update({(name, process.pid): value for name, value in read(stage, server)})

    if {"light", "savings"} & set(stage.options.also):
        spawn(stage.record, watch)


def read(stage: Any, server: int) -> list[tuple[str, float]]:
    status, text = call(stage.g, server, "admin", "GET", "/metrics")
    lines = (line.split() for line in text.splitlines()) if status == 200 else ()
    return [(it[0], float(it[1])) for it in lines if it and it[0] in COUNTERS]


def say_savings(stage: Any) -> None:
    totals: Counter[str] = Counter()
    for (name, _), value in readings.copy().items():
        totals[name] += int(value)
    if readings:
        stage.say(
            f"at least {totals[COUNTERS[0]]} wakes of light voters, and {totals[COUNTERS[1]]} relayed appends"
        )
