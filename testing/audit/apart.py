"""Audits a group on separate machines, whose faults are yours to make. README.md has the steps."""

import argparse
import pickle
import random
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import notes
from drivers import FarBulkSender
from group import Group, Stalled, set_flush_bytes, wait_until
from record import Answered, Record, Tried
from verdict import collect_errors_of_threads, examine, exit_with, report
from watch import Watch

RECORD_FILE = "record.pickle"
SECONDS_A_COLUMN = 5


class Machine(NamedTuple):
    id: int
    site: str
    host: str


class FarWatch(Watch):
    bulk_sender_type = FarBulkSender


class Watched(NamedTuple):
    record: Record
    errors: list[str]
    machines: list[Machine]
    wall_clock_at_zero: float


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)

    def step(function, *paths):
        command = steps.add_parser(function.__name__, help=function.__doc__)
        command.set_defaults(function=function)
        for name in paths:
            command.add_argument(name, type=Path)
        return command

    step(found, "binary", "plan", "group").add_argument(
        "--flush-bytes", type=int, help="default: the binary's"
    )
    watching = step(watch, "binary", "group", "timeline", "out")
    watching.add_argument(
        "--router", metavar="HOST", help="run the group's router, here, and send through it"
    )
    watching.add_argument(
        "--bulk-senders", type=int, default=30, help="vehicles that send up to 30 KiB a second"
    )
    step(judge, "out").add_argument("notes", type=Path, nargs="+", help="each machine's folder of notes")
    options = parser.parse_args()
    return options.function(options)


def found(options):
    """Founds a group for one run."""
    subprocess.run([options.binary, "--dir", options.group, "init", options.plan], check=True)
    if options.flush_bytes:
        set_flush_bytes(options.group, options.flush_bytes)


def watch(options):
    """Plays the vehicles, the readers and the timeline's operator, and writes the record."""
    began, record, errors = time.monotonic(), Record(), collect_errors_of_threads()
    group = Group(options.binary, options.group, options.out)
    try:
        group.command("bootstrap")
        machines = group.servers = [
            Machine(server["id"], server["site"], server["addresses"]["vehicles"].rpartition(":")[0])
            for server in wait_until("a status", group.status)["servers"]
        ]
        group.sites, group.router = list(dict.fromkeys(m.site for m in machines)), options.router
        if group.router:
            group.spawn("router", "router")
        fleet = FarWatch(group, record, bulk_senders=options.bulk_senders, hoarders=16)
        try:
            Operator(fleet).follow(options.timeline, began)
            group.wait_until_repaired()
            fleet.expect_progress("after the last fault")
            fleet.drain()
            fleet.read_everything()
            print("the busiest shard made {} flushes, and has {} segments".format(*group.count_flushes()))
        except Stalled as stalled:
            record.add(Tried(time.monotonic(), "service", False, f"the group carries on: {stalled}"))
        fleet.stop()
    finally:
        group.close()

    with open(options.out / RECORD_FILE, "wb") as file:
        pickle.dump(Watched(record, errors, machines, time.time() - time.monotonic()), file)
    saved = Counter()
    for answer in record[Answered]:
        saved[int(answer.at - began) // SECONDS_A_COLUMN] += len(answer.ack.saved_now)
    print(f"reports saved in each {SECONDS_A_COLUMN} s:", *(saved[n] for n in range(max(saved) + 1)))


def judge(options):
    """Judges a record that you made, with what testing/audit/machine noted on each server's machine."""
    with open(options.out / RECORD_FILE, "rb") as file:
        record, errors, machines, wall_clock_at_zero = pickle.load(file)
    notes.add_to(record, options.notes, machines, wall_clock_at_zero)
    return report([examine("apart", record, errors)], whole=False, failures=options.out)


class Operator:
    """Does the lines of a timeline that begin with seconds and `operator`, each as soon as it can."""

    def __init__(self, fleet):
        self._fleet, self._group = fleet, fleet.group
        self._to_revoke = list(fleet.hoarders)
        self._doomed = None

    def follow(self, timeline, began):
        for words in map(str.split, timeline.read_text().splitlines()):
            if words[1:2] == ["operator"] and words[0].isdigit():
                time.sleep(max(0, began + int(words[0]) - time.monotonic()))
                getattr(self, words[2].replace("-", "_"))(*words[3:])
                print(f"{time.monotonic() - began:5.1f} s  done:", *words, flush=True)

    def rekey(self, through=None):
        self._fleet.rekey(through=through and self._machine(through))

    def fresh_rekey(self):
        self._fleet.rekey(fresh=True)

    def revoke(self):
        self._fleet.revoke(self._to_revoke.pop())

    def flush(self):
        self._fleet.flush(random.choice(self._group.servers))

    def flap(self, *arguments):
        if self._group.router:  # without one, every datagram already goes to a server drawn anew
            self._fleet.operate("flap", *arguments)

    def doom(self, *ids):
        """One of these must be cut off, so that every report acknowledged so far is on a survivor."""
        lost = list(map(self._machine, ids))
        shards = self._group.shards_with_three_on(lost)
        self._fleet.expect_progress("with a server cut off")
        self._doomed = lost, shards, time.monotonic()

    def unsafe_recovery(self):
        for driver in self._fleet.hoarders[::2]:
            driver.clings = True
        self._fleet.unsafe_recovery(*self._doomed)
        self._fleet.finish_unsafe_recovery()

    def end(self):
        """By now every fault must be over."""

    def _machine(self, number):
        return next(machine for machine in self._group.servers if machine.id == int(number))


if __name__ == "__main__":
    exit_with(main)
