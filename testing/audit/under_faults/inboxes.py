"""A vehicle's inbox and its application, which record all that they are offered, handed and told."""

import base64
import hashlib
from time import time as now

from inbox import Fields, Inbox


class RecordedInbox(Inbox):
    def __init__(self, v, record, dice):
        super().__init__()
        self.v, self.record, self.dice = v, record, dice
        self.is_shut, self.opens_at, self.finishes_at, self.polls_at = True, 0, 0, 0

    def step(self, world):
        """It is shut for spells, so that commands queue, and while the operator wants quiet."""
        if world["loaded"] and now() > self.opens_at + 6:
            self.opens_at = now() + self.dice.choice([0, 0, 2, 10])
        is_awake = world["fetching"] and world["loaded"] and now() > self.opens_at
        self.is_shut = not (is_awake or world["polling"])
        parks = self.v % 4 == 1  # The rest learn of commands from their acks.
        if not self.is_shut and (parks or world["polling"]) and now() > self.polls_at:
            self.is_waiting, self.polls_at = True, now() + 1
        if self.command and (now() > self.finishes_at or world["polling"]):
            result = self.dice.randbytes(self.dice.choice([1, 20, 192]))
            self.record(
                "finished", v=self.v, id=self.command.id.hex(), result=base64.b64encode(result).decode()
            )
            self.finish(result)

    def request(self):
        return [] if self.is_shut else super().request()

    def overhear(self, body, facts):
        """Any reply that opens, even one to a replay. The first piece of an envelope has the command's id."""
        if len(body) >= 29:
            fields = Fields(body[11:])
            if fields.number(2) == 0:
                self.record("offered", t0=facts["sent"], v=self.v, id=fields.take(16).hex(), key=facts["key"])

    def on_reply(self, body, session, roots):
        if self.receipt:
            self.record("receipted", v=self.v, id=self.receipt[:16].hex(), outcome=self.receipt[16])
        return super().on_reply(body, session, roots)

    def _take(self, command):
        outcome = super()._take(command)
        self.finishes_at = now() + self.dice.choice([0, 0, 0.3, 2])
        if command is None:
            self.record("untrusted", v=self.v)
        else:
            content = {**command._asdict(), "payload": hashlib.sha256(command.payload).hexdigest()}
            self.record("taken", v=self.v, id=content.pop("id").hex(), content=content, outcome=outcome)
        return outcome
