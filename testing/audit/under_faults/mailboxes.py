"""What the operator does about commands."""

import contextlib
import shutil
import time
from functools import partial
from random import Random

import limited
from command_judge import ENDED
from readers import Refused
from senders import DISPATCH, Caller, Sender, new_feed


class Mailboxes:
    """A part of a `Stage`."""

    senders = restored_ms = 0

    def begin_commands(self):
        self.insist("credential", "issue", "sender", DISPATCH)
        self.world.set(has_sender=True, fetching=True)

    def hand_out_credentials(self, old_dir):
        """After a restore, as the guide says to."""
        self.restored_ms = time.time() * 1000
        for folder in f"credentials/{DISPATCH}.sender", limited.FOLDER:
            shutil.copytree(f"{old_dir}/{folder}", f"{self.g.dir}/{folder}")
            shutil.copy(f"{self.g.dir}/admin/group.id", f"{self.g.dir}/{folder}")

    def revoke_a_sender(self, dice):
        """A new one, who has just sent a command to every vehicle."""
        if not self.world.value["has_sender"] or self.keys_are_left_alone:
            return
        self.senders += 1
        name = f"temp{self.senders}"
        with self.enrolling:
            if self.run("credential", "issue", "sender", name).returncode:
                return
        sender = Sender(self.world, self.record, dice, name)
        with contextlib.suppress(Refused):
            sender.send(*sender.sign(self.world.value["vans"]))
        self.record("sender_revoking", name=name)
        for _ in range(5):
            with self.enrolling:
                if self.run("credential", "revoke", name).returncode == 0:
                    return self.record("sender_revoked", name=name)
            time.sleep(1)

    def must_end(self, command):
        # One that had been received, and then abandoned, stays so if a restore has lost its result.
        is_stranded = command["state"] == "received" and command["issued_ms"] < self.restored_ms
        return not (command["state"] in ENDED or command["v"] in self.revoked or is_stranded)

    def empty_the_mailboxes(self):
        """With no more faults, a command reaches every vehicle that is not revoked, and every other one ends."""
        if not self.world.value["has_sender"]:
            return
        fleet, dice = self.world.value["vans"], Random(self.options.seed)
        sender, admin = Sender(self.world, self.record, dice), Caller(self.world, self.record, dice, "admin")
        live, feed = [van for van in fleet if van["v"] not in self.revoked], new_feed()

        def have_ended():
            pending = list(filter(self.must_end, admin.follow(feed)))
            if held := {it["v"] for it in pending if it["state"] == "held"}:
                admin.ask("release", [fleet[v] for v in held], None)
            if pending:
                raise Refused(f"{len(pending)} are pending, such as {pending[0]}")

        def is_done(signed):
            answer = sender.send(*signed)
            if undone := answer["refused"] + [it for it in answer["commands"] if it["state"] != "done"]:
                have_ended()
                raise Refused(str(undone[0]))

        self.world.set(polling=True)
        self.must("commands do not end", have_ended)
        self.must("a new command is not done", partial(is_done, sender.sign(live)))
        self.must("commands do not end", have_ended)
        self.world.set(polling=False)
