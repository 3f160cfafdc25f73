"""Reads what ./machine noted on each server's machine, into the record."""

from group import positions_in
from record import Disks, Fault, Paused, Tried

# Only pauses and blackouts are timed by the servers' machines, and each is taken to be this much shorter.
CLOCK_ERROR_S = 0.25
FAULTS = ("kill", "orderly stop", "pause", "wipe", "rollback", "power loss")


def add_to(record, folders, machines, wall_clock_at_zero):
    listings = {}
    for folder in folders:
        machine = next(m for m in machines if m.id == int((folder / "id").read_text()))
        lines = (line.split(" ", 1) for line in (folder / "events").read_text().splitlines())
        events = [(float(wall) - wall_clock_at_zero, what) for wall, what in lines]
        add_events(record, machine, events)
        listings[machine.host] = [
            (at, positions_in((folder / what).read_text())) for at, what in events if what.endswith(".jsonl")
        ]

    # Every machine reads its disk after each blackout, so the n-th listings belong together.
    sites = {machine.host: machine.site for machine in machines}
    for blackout in zip(*listings.values(), strict=True):
        at = min(at for at, _ in blackout) - CLOCK_ERROR_S
        record.add(Fault(at, "blackout", []))
        record.add(Disks(at, sites, {host: held for host, (_, held) in zip(listings, blackout, strict=True)}))


def add_events(record, machine, events):
    for (then, before), (at, what) in zip([(0, ""), *events], events, strict=False):
        if what in FAULTS:
            record.add(Fault(at, what, [machine.host]))
        elif what == "resume" and before == "pause":
            record.add(Paused(then + CLOCK_ERROR_S, at - CLOCK_ERROR_S, machine.host))
        elif what == "unsynced write kept":
            raise RuntimeError(f"server {machine.id} was to lose power, but the loss was not real")
        elif what.startswith("exit"):
            asked = before in ("kill", "orderly stop")
            record.add(Tried(at, "service", asked, f"server {machine.id} runs until it is stopped ({what})"))
