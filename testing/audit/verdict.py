"""Judges records, tries the checker on doctored ones, and says what was found."""

import sys
import threading
import traceback
from collections import Counter
from dataclasses import dataclass, field

import doctor
from checker import PROMISES, Checker, judge
from record import Answered, Fault, Refused, Sent, Verdict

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


def examine(name, record, own_errors):
    result = Result(errors=own_errors)
    checker = Checker(record)
    for promise in PROMISES:
        result.examined[promise], failures = judge(checker, promise)
        result.failed[promise] = len(failures)
        result.evidence += [
            f"{name}: {promise}: {describe(failure)}" for failure in failures[:EVIDENCE_SHOWN]
        ]
    result.done = Counter(fault.kind for fault in record[Fault])
    result.done.update(f"`{verdict.condition}` heard" for verdict in record[Verdict])
    result.done["Busy heard"] = sum(answer.ack.says_overloaded() for answer in record[Answered])
    result.done["query refused as excess"] = sum(bool(refused.overloaded) for refused in record[Refused])
    result.done["packet sprayed"] = sum(len(packet.to) > 1 for packet in record[Sent])
    result.done["old key tried at 9-12 s"] = sum(9 <= age_s <= 12 for age_s, _, _ in checker.late_packets)
    result.oldest_key_accepted_s = max((age_s for age_s, _, ack in checker.late_packets if ack), default=0)

    if not (result.evidence or result.errors):
        result.forgeries = doctor.caught(record)
        missed = [forgery for forgery, was_caught in result.forgeries.items() if not was_caught]
        result.errors += [f"{name}: the checker missed {forgery}" for forgery in missed]
    return result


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
        print(f"  {promise:<56}{examined[promise]:>9,} examined  {state}")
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


def collect_errors_of_threads():
    errors = []
    threading.excepthook = lambda raised: errors.append("".join(traceback.format_exception(raised.exc_value)))
    return errors


def exit_with(main):
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        print("\nVERDICT: INCONCLUSIVE, since the audit itself failed")
        sys.exit(INCONCLUSIVE)
