"""Bug 3721. A command waits, and a van's second packet overtakes its first. Both acks must say that the command waits."""

import sys
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[3]
sys.path[1:1] = [str(CHECKOUT / "testing/audit/spot_checks"), str(CHECKOUT / "examples/python")]

import wire  # noqa: E402
from inbox import WAITING  # noqa: E402
from kit import Probe, with_a_van  # noqa: E402

from group import verdict, wait_for  # noqa: E402

group = with_a_van()
group.must("credential", "issue", "sender", "dispatch")
group.must("command", "send", "van", "--payload", "unlock")
van, hints = Probe(group).connect(), []


def is_overtaken() -> bool:
    """A busy machine may part the two by more than a shard holds a packet, and then it tries again."""
    van.answer([])
    first = van.packet([bytes(100)])
    acks = van.acks(van.packet([bytes(100)], start=first.end), first, seconds=10)
    saved = [it for it in acks if it.outcome == wire.Outcome.SAVED and it.saved_now]
    hints[:] = [any(extra.type == WAITING for extra in it.extras) for it in saved]
    return len(saved) == 2


wait_for("two packets to be saved out of order", is_overtaken)
verdict(not all(hints), f"{sum(hints)} of the 2 acks said that a command waits")
