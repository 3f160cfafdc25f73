"""Bug 3720. In an overload that lasts, a van that waits as it is told must get its turn. With `replayed`, someone repeats
one of its old packets ten times a second."""

import socket
import sys
import time
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[3]
sys.path[1:1] = [str(CHECKOUT / "testing/audit/spot_checks"), str(CHECKOUT / "examples/python")]

from group import verdict  # noqa: E402
from turns_rig import TRIES, Overload  # noqa: E402

overload, attacker = Overload(), socket.socket(type=socket.SOCK_DGRAM)
if "replayed" in sys.argv:
    overload.repeat(lambda: attacker.sendto(overload.captured, overload.van.to) and time.sleep(0.1))
refusals = []
while len(refusals) < 12 and TRIES not in refusals:
    refusals.append(overload.refusals_before_a_turn(b"report %d" % len(refusals)))
verdict(
    TRIES in refusals, f"its reports were refused {refusals} times each, where {TRIES} means that it gave up"
)
