"""An overload that lasts, at server 1, and a van that waits as it is told. Scripts must have the spot checks' kit on their path."""

import threading
import time
from collections.abc import Callable

import wire
from kit import Probe

import late_loop
from group import need, wait_for
from rig import Rig

CROWD, TRIES = 4, 6


class Overload:
    """A crowd ignores its refusals, so they go on with no lull."""

    def __init__(self) -> None:
        self.group, self.waits = Rig([2, 2, 1], shim=True).found(), []
        for name in "van", *(f"crowd{n}" for n in range(CROWD)):
            self.group.must("enroll", name, "--home", "s2")
        self.van = Probe(self.group).connect()
        need(self.van.saves(b"before the overload"), "a first report")
        self.captured = self.van.sent[-1].datagram
        for probe in [Probe(self.group, f"crowd{n}").connect() for n in range(CROWD)]:
            self.repeat(lambda probe=probe: self.press(probe))
        self.group.dial("late", late_loop.LATE_MS, 1)
        # Until then, every other packet is taken.
        wait_for("vehicles to take turns", lambda: len(self.waits) > 100 and 1 <= min(self.waits[-100:]))

    @staticmethod
    def repeat(work: Callable[[], object]) -> None:
        def for_ever() -> None:
            while True:
                work()

        threading.Thread(target=for_ever, daemon=True).start()

    def press(self, probe: Probe) -> None:
        probe.link.sendto(probe.packet([]).datagram, probe.to)
        for reply in probe.replies(0.04):
            if ack := probe.grant.open_ack(reply, probe.sent[-30:], time.monotonic()):
                self.waits.append(ack.retry_s)

    def refusals_before_a_turn(self, report: bytes) -> int:
        """Up to `TRIES`."""
        for refusals in range(TRIES):
            ack = need(self.van.acks(self.van.packet([report]), seconds=60), "an answer")[0]
            if ack.outcome == wire.Outcome.SAVED:
                self.van.position = ack.position
                return refusals
            need(ack.outcome == wire.Outcome.BUSY, f"an ack or a refusal, and not {ack.outcome}")
            time.sleep(ack.retry_s + 0.1)  # the product's own timer
        return TRIES
