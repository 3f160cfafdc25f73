"""Tells a path that drops long datagrams from an overloaded server: "A narrow path" in docs/protocol.md."""

from math import inf

from wire import MAX_DATAGRAM_BYTES

SHORT_BYTES = 256
LOSSES_BEFORE_A_TEST, LOSSES_BEFORE_A_TEST_IN_DOUBT = 2, 5
TESTS_BEFORE_A_GUESS = 2
DOUBT_S = 30
FIRST_PROBE_S, LONGEST_PROBE_S = 2, 600


class Path:
    """Hears of each packet's fate, by its length, and says how long the next may be."""

    def __init__(self):
        self.is_testing = False  # the next packet must be short
        self._losses = self._tests_answered = 0
        self._last_lost_bytes = 0
        self._doubt_until = -inf
        self._drop_guess()

    def max_bytes(self, now):
        if self.is_testing:
            return SHORT_BYTES
        return MAX_DATAGRAM_BYTES if now >= self._probe_due else self.guess

    def is_tight(self, length: int, more: int, now: float) -> bool:
        """Whether a packet of that length may pass, while one with up to `more` bytes is known not to."""
        return length < self._failed_bytes <= length + more and length + more > self.max_bytes(now)

    def on_loss(self, length, now):
        in_doubt = now < self._doubt_until
        if length <= SHORT_BYTES:
            self.is_testing, self._losses, self._doubt_until = False, 0, now + DOUBT_S
        elif length > self.guess and now >= self._probe_due:
            self._probe_s = min(self._probe_s + 1 if in_doubt else self._probe_s * 2, LONGEST_PROBE_S)
            self._probe_due = now + self._probe_s
        else:
            self._losses, self._last_lost_bytes = self._losses + 1, length
            self.is_testing = self._losses >= (
                LOSSES_BEFORE_A_TEST_IN_DOUBT if in_doubt else LOSSES_BEFORE_A_TEST
            )

    def on_answer(self, length, overloaded, now):
        if overloaded or (length > SHORT_BYTES and self._losses):
            self._doubt_until = now + DOUBT_S
        if length >= self._failed_bytes:
            self._drop_guess()
        self.guess = max(self.guess, length)
        if overloaded or length > SHORT_BYTES:
            self.is_testing, self._losses, self._tests_answered = False, 0, 0
        elif self.is_testing:
            self.is_testing, self._losses, self._tests_answered = False, 0, self._tests_answered + 1
        if overloaded:
            self._probe_due = now
        elif self._tests_answered == TESTS_BEFORE_A_GUESS:
            self._tests_answered, self._failed_bytes = 0, self._last_lost_bytes
            self.guess = max(self._failed_bytes // 2, SHORT_BYTES)
            self._probe_due = now + self._probe_s

    def _drop_guess(self):
        self.guess, self._failed_bytes = MAX_DATAGRAM_BYTES, inf
        self._probe_due, self._probe_s = inf, FIRST_PROBE_S  # when to try the full size again
