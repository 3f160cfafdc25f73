"""`--also counts`: the servers' own counters, which show whether a run reached what it was aimed at. No rule rests on them."""

import contextlib
import time
from collections import Counter
from typing import Any

import wan
from https import call
from world import spawn

COUNTERS = {
    "wrenfield_light_voter_wakes_total": "wakes of light voters",
    "wrenfield_appends_relayed_total": "relayed appends",
    "wrenfield_elections_total": "elections",
    "wrenfield_queries_refused_total": "queries refused for overload",
    "wrenfield_datagrams_total": "datagrams",
    'wrenfield_dropped_total{reason="malformed"}': "malformed datagrams",
}
# The last reading of each counter, by process.
readings: dict[tuple[str, int], float] = {}


def watch(stage: Any) -> None:
    """Counters end with their process, so they are read all the time."""

    def repeat() -> None:
        while True:
            time.sleep(2)
            for server, process in stage.g.servers.copy().items():
                with contextlib.suppress(OSError):
                    readings.update(
                        {(name, process.pid): it for name, it in read(stage, server) if name in COUNTERS}
                    )

    if {"light", "counts"} & set(stage.options.also):
        spawn(stage.record, repeat)


def read(stage: Any, server: int) -> list[tuple[str, float]]:
    """A server's metrics, or none if it does not answer."""
    status, text = call(stage.g, int(stage.host(server).split(".")[-1]), "admin", "GET", "/metrics")
    lines = (line.rsplit(" ", 1) for line in text.splitlines() if line[:1].isalpha()) if status == 200 else ()
    return [(name, float(value)) for name, value in lines]


def record(stage: Any) -> None:
    """Each total is a least value."""
    totals: Counter[str] = Counter()
    for (name, _), value in readings.copy().items():
        totals[COUNTERS[name]] += int(value)
    if "xdp" in stage.options.also:
        totals["datagrams by AF_XDP"] = max(0, totals["datagrams"] - wan.read_by_udp())
    stage.record("counted", totals=totals)
