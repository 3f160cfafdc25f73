"""Plays every scenario at once, each in its own network namespace, and gives one verdict. See ./run."""

import argparse
import ctypes
import multiprocessing
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

import doctor
from checker import PROMISES, Checker, judge
from group import Group, Stalled, place_in_scenario
from record import Fault, Record, Sent, Tried
from scenarios import SCENARIOS
from stage import Stage

CLONE_NEWNET = 0x40000000
GROUP_OPTIONS = ("period_s", "routed", "can_lose_power")
LONGEST_RUN_S = 900
EVIDENCE_SHOWN, EVIDENCE_WIDTH = 3, 900

KEPT, BROKEN, INCONCLUSIVE = 0, 1, 2


@dataclass
class Result:
    examined: Counter = field(default_factory=Counter)
    failed: Counter = field(default_factory=Counter)
    evidence: list = field(default_factory=list)
    done: Counter = field(default_factory=Counter)
    oldest_key_accepted_s: float = 0
    forgeries: dict = field(default_factory=dict)
    errors: list = field(default_factory=list)  # the audit's own


def main():
    parser = argparse.ArgumentParser(prog="audit/run BINARY")
    parser.add_argument("scratch", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("failures", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("scenarios", nargs="*", help=f"some of {', '.join(SCENARIOS)} (default: all)")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults; timing still varies")
    options = parser.parse_args()
    names = options.scenarios or list(SCENARIOS)
    if unknown := set(names) - set(SCENARIOS):
        parser.error(f"there is no scenario {unknown}")

    print(f"playing {', '.join(names)} with seed {options.seed}; this takes about three minutes")
    with multiprocessing.get_context("spawn").Pool(len(names), maxtasksperchild=1) as pool:
        results = pool.starmap_async(audit, [(name, options) for name in names], chunksize=1).get(
            LONGEST_RUN_S
        )
    return report(results, whole=not options.scenarios, failures=options.failures)


def audit(name, options):
    began, record, result = time.monotonic(), Record(), Result()
    threading.excepthook = lambda raised: result.errors.append(
        "".join(traceback.format_exception(raised.exc_value))
    )
    try:
        play(name, options, record, result.errors)
    except Exception:
        result.errors.append(traceback.format_exc())

    checker = Checker(record)
    for promise in PROMISES:
        result.examined[promise], failures = judge(checker, promise)
        result.failed[promise] = len(failures)
        result.evidence += [
            f"{name}: {promise}: {describe(failure)}" for failure in failures[:EVIDENCE_SHOWN]
        ]
    result.done = Counter(fault.kind for fault in record[Fault])
    result.done["packet sprayed"] = sum(len(packet.to) > 1 for packet in record[Sent])
    result.done["old key tried at 9-12 s"] = sum(9 <= age_s <= 12 for age_s, _, _ in checker.late_packets)
    result.oldest_key_accepted_s = max((age_s for age_s, _, ack in checker.late_packets if ack), default=0)

    if result.evidence or result.errors:
        kept = options.failures / name
        shutil.rmtree(kept, ignore_errors=True)
        shutil.copytree(options.scratch / name / "logs", kept)
        record.write(kept / "record.txt")
    else:
        result.forgeries = doctor.caught(record)
    outcome = "BROKEN" if result.evidence else "INCONCLUSIVE" if result.errors else "ok"
    print(f"  {name:<9} {outcome} after {time.monotonic() - began:.0f} s", flush=True)
    return result


def play(name, options, record, own_errors):
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise OSError("could not make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    stages = []

    with ExitStack() as cleanup:

        def found(servers_by_site, **settings):
            for_group = {key: settings.pop(key) for key in GROUP_OPTIONS if key in settings}
            group = Group(options.scratch / "wrenfield", options.scratch / name, servers_by_site, **for_group)
            cleanup.callback(group.close)
            stages.append(Stage(group, record, **settings))
            cleanup.callback(stages[0].stop)
            return stages[0]

        try:
            SCENARIOS[name](found, random.Random(f"{name} {options.seed}"))
            stages[0].drain()
            stages[0].read_everything()
        except Stalled as stalled:
            if own_errors:  # a client thread died, so the stall is not the group's
                raise
            where = place_in_scenario(traceback.extract_tb(stalled.__traceback__))
            record.add(
                Tried(time.monotonic(), "service", False, f"the group carries on: at {where}, {stalled}")
            )


def describe(evidence):
    return "\n      ".join(str(part)[:EVIDENCE_WIDTH] for part in evidence)


def report(results, whole, failures):
    examined, failed, done = (
        sum((getattr(r, key) for r in results), Counter()) for key in ("examined", "failed", "done")
    )
    errors = [error for result in results for error in result.errors]
    print("\nDone: " + ", ".join(f"{kind} x{count:,}" for kind, count in sorted(done.items())))
    oldest_s = max(result.oldest_key_accepted_s for result in results)
    print(f"The oldest key accepted had been replaced {oldest_s:.1f} s before.\n")
    for promise in PROMISES:
        state = (
            f"BROKEN x{failed[promise]}" if failed[promise] else "kept" if examined[promise] else "not tried"
        )
        print(f"  {promise:<50}{examined[promise]:>9,} examined  {state}")
        if whole and not examined[promise]:
            errors.append(f"nothing tested: {promise}")

    outcomes = [outcome for result in results for outcome in result.forgeries.items()]
    missed = {name for name, was_caught in outcomes if not was_caught}
    kinds = {name for name, _ in outcomes}
    print(f"\nThe checker caught {len(kinds - missed)} of {len(doctor.FORGERIES)} kinds of doctored record.")
    if missed or (whole and not failed and len(kinds) < len(doctor.FORGERIES)):
        errors.append(
            f"the checker was not shown to work; it missed {missed or 'none, but some were not tried'}"
        )

    for line in [line for result in results for line in result.evidence] + errors:
        print(f"\n{line}")
    if failed or errors:
        print(f"\nLogs and records are in {failures}")
    if failed:
        print("\nVERDICT: A PROMISE WAS BROKEN")
        return BROKEN
    print(
        "\nVERDICT: "
        + ("INCONCLUSIVE, since the audit itself failed" if errors else "every promise tried was kept")
    )
    return INCONCLUSIVE if errors else KEPT


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        print("\nVERDICT: INCONCLUSIVE, since the audit itself failed")
        sys.exit(INCONCLUSIVE)
