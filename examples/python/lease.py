"""For how long a further address is believed, by the rules of docs/protocol.md."""

from collections import deque
from math import inf

LIFE_S = 10
LONGEST_PATIENCE_S = 1.6
LONGEST_QUESTION_S = 120
FAILOVER_S = 2
SLOW_FROM_S, SLOW_FAILOVER_S = 4, 60
OBJECTION_S = 30


class Lease:
    def __init__(self) -> None:
        self._until = self._sure_until = self._objection_until = self._answered = -inf
        self._silent_since = inf  # when a further address was first tried, since any answer came
        self._passed: float | None = (
            None  # when home was sent the last packet that it has had time to object to
        )
        self._pending: float | None = None  # and the first since that
        self._is_making_sure = self._is_link_slow = False
        self._home_s: deque[float] = deque(maxlen=2)

    def patience_s(self) -> float:
        """The time that home has to object."""
        return min(1.125 * min(self._home_s), LONGEST_PATIENCE_S) if self._home_s else LONGEST_PATIENCE_S / 2

    def on_heard(self) -> None:
        self._silent_since = inf

    def on_tried(self, now: float) -> None:
        self._silent_since = min(self._silent_since, now)

    def pending_until(self) -> float | None:
        """When home will have had time to object to the last packet that counts, if it has yet to."""
        return None if self._pending is None else self._pending + self.patience_s()

    def may_ask(self, now: float) -> bool:
        """Home's silence says nothing while every address is silent."""
        failover_s = SLOW_FAILOVER_S if self._is_link_slow else FAILOVER_S
        if now <= self._silent_since + failover_s or self._is_making_sure:
            return True
        self._until = max(min(self._until, now), self._sure_until)  # What was sent under it still counts.
        self._passed = self._pending = None
        return False

    def is_sure(self, now: float) -> bool:
        return now < self._sure_until

    def on_asked(self, now: float) -> None:
        self._renew(now)
        if self._pending is None:
            self._pending = now

    def covers(self, sent: float, now: float) -> bool:
        self._renew(now)
        return sent < self._until

    def believes(self, sent: float, is_homes: bool, now: float) -> bool:
        """Call it for each answer, with the time at which its packet was sent."""
        self._is_link_slow = now - sent >= SLOW_FROM_S
        if not self.has_objection(now) and (is_homes or self.covers(sent, now)):
            self._answered, self._is_making_sure = now, False
            if is_homes:
                self.on_home_round_trip(now - sent)
                self._sure_until = max(self._sure_until, sent + LIFE_S)
                self._until = max(self._until, self._sure_until)
            return True
        if not self._is_making_sure:  # The radio works, so no silence takes back what home's says next.
            self._is_making_sure, self._passed, self._pending = True, None, None
        return False

    def on_home_round_trip(self, took_s: float) -> None:
        self._home_s.append(took_s)

    def on_objection(self, now: float) -> None:
        self._until = self._sure_until = -inf
        self._passed, self._pending, self._objection_until = None, None, now + OBJECTION_S

    def has_objection(self, now: float) -> bool:
        return now < self._objection_until

    def on_welcome(self) -> None:
        self._objection_until = -inf

    def _renew(self, now: float) -> None:
        if self._pending is None or now < self._pending + self.patience_s():
            return
        earlier, self._passed, self._pending = self._passed, self._pending, None
        if earlier is not None:
            is_one_question = self._answered <= earlier and now <= earlier + LONGEST_QUESTION_S
            self._until = max(self._until, (now if is_one_question else earlier) + LIFE_S)
            if self._is_making_sure:
                self._is_making_sure, self._sure_until = False, self._until
