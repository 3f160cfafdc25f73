"""Plays the scenarios side by side, each in its own network namespace, and gives one verdict. See ./run."""

import argparse
import ctypes
import math
import multiprocessing
import random
import shutil
import subprocess
import time
import traceback
from contextlib import ExitStack, contextmanager
from pathlib import Path

from group import Stalled, place_in_scenario
from local import LocalGroup
from record import Record, Tried
from scenarios import KNOWN_STALLS, SCENARIOS
from stage import Stage
from verdict import collect_errors_of_threads, examine, exit_with, report

CLONE_NEWNET = 0x40000000
GROUP_OPTIONS = ("period_s", "routed", "can_lose_power", "shimmed", "replace_after_s", "regions")
LONGEST_SCENARIO_S = 900


def main():
    parser = argparse.ArgumentParser(prog="testing/audit/run BINARY")
    parser.add_argument("scratch", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("failures", type=Path, help=argparse.SUPPRESS)
    parser.add_argument(
        "scenarios", nargs="*", help=f"some of {', '.join(SCENARIOS)} (default: all but known issues)"
    )
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults; timing still varies")
    parser.add_argument("--at-once", type=int, default=len(SCENARIOS), help="scenarios (default: all)")
    # It keeps the evidence of a pass. The gain was not measured. Off by default, since records are
    # large. Turn it on to study a run that passed. See journal/audit.md.
    parser.add_argument(
        "--keep", action="store_true", help="keep the logs and records of those that pass too"
    )
    options = parser.parse_args()
    names = options.scenarios or [name for name in SCENARIOS if name not in KNOWN_STALLS]
    if unknown := set(names) - set(SCENARIOS):
        parser.error(f"there is no scenario {unknown}")

    print(f"playing {', '.join(names)} with seed {options.seed}")
    with multiprocessing.get_context("spawn").Pool(
        min(len(names), options.at_once), maxtasksperchild=1
    ) as pool:
        results = pool.starmap_async(audit, [(name, options) for name in names], chunksize=1).get(
            LONGEST_SCENARIO_S * math.ceil(len(names) / options.at_once)
        )
    return report(results, whole=not options.scenarios, failures=options.failures)


def audit(name, options):
    began, record, errors = time.monotonic(), Record(), collect_errors_of_threads()
    try:
        play(name, options, record, errors)
    except Exception:
        errors.append(traceback.format_exc())

    result = examine(name, record, errors)
    if options.keep or result.evidence or result.errors or not all(result.forgeries.values()):
        kept = options.failures / name
        shutil.rmtree(kept, ignore_errors=True)
        shutil.copytree(options.scratch / name / "logs", kept)
        record.write(kept / "record.txt")
    outcome = "BROKEN" if result.evidence else "INCONCLUSIVE" if result.errors else "ok"
    print(f"  {name:<12} {outcome} after {time.monotonic() - began:.0f} s", flush=True)
    for line in result.evidence[:1] + result.errors[:1]:
        print(f"    {line}", flush=True)
    return result


@contextmanager
def any_known_stall(name):
    known = KNOWN_STALLS.get(name)
    try:
        yield
    except Stalled as stalled:
        if not (known and str(stalled).endswith(known)):
            raise
        print(f"  {name} failed as expected: {stalled}", flush=True)
    else:
        if known:
            print(f"  {name} did not show its issue this time", flush=True)


def play(name, options, record, own_errors):
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise OSError("could not make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    stages = []

    with ExitStack() as cleanup:

        def found(servers_by_site, **settings):
            for_group = {key: settings.pop(key) for key in GROUP_OPTIONS if key in settings}
            group = LocalGroup(
                options.scratch / "wrenfield", options.scratch / name, servers_by_site, **for_group
            )
            cleanup.callback(group.close)
            stages.append(Stage(group, record, **settings))
            cleanup.callback(stages[0].stop)
            return stages[0]

        try:
            with any_known_stall(name):
                SCENARIOS[name](found, random.Random(f"{name} {options.seed}"))
            stages[0].recover()
            stages[0].drain()
            stages[0].read_everything()
        except Stalled as stalled:
            if own_errors:  # a client thread died, so the stall is not the group's
                raise
            where = place_in_scenario(traceback.extract_tb(stalled.__traceback__))
            record.add(
                Tried(time.monotonic(), "service", False, f"the group carries on: at {where}, {stalled}")
            )


if __name__ == "__main__":
    exit_with(main)
