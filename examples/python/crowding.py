"""Whether so many answers are being lost that a retry should wait to share the next report's packet."""

from math import inf

SILENCE, CROWDED_FROM, MOST = 2, 5, 7  # scores; a prompt answer takes one off
PATIENCE = 24  # loss that outlasts so many answers is the radio's, and waiting will not cure it
SOUND_AFTER = 40  # prompt answers in a row
FORGOTTEN_AFTER_S = 20
CROWDED_RETRY_S = 6.4


class Crowding:
    def __init__(self) -> None:
        self._score = self._answers_in_a_crowd = self._prompt_in_a_row = 0
        self._forgotten_at = -inf

    def on_answer(self, took_a_retry: bool, now: float) -> None:
        if now > self._forgotten_at or self._prompt_in_a_row >= SOUND_AFTER:
            self._score = self._answers_in_a_crowd = 0
        self._answers_in_a_crowd += self.is_crowded(now)
        self._score = min(self._score + SILENCE, MOST) if took_a_retry else max(self._score - 1, 0)
        self._prompt_in_a_row = 0 if took_a_retry else self._prompt_in_a_row + 1
        self._forgotten_at = now + FORGOTTEN_AFTER_S

    def is_crowded(self, now: float) -> bool:
        is_patient = self._answers_in_a_crowd < PATIENCE and now <= self._forgotten_at
        return is_patient and self._score >= CROWDED_FROM
