"""Judges a record against the promises of docs/commands.md.

A command here is one id for one vehicle. A call that got no answer may take effect at any later time.
"""

from collections import defaultdict
from functools import cached_property

from inbox import Outcome
from judge import DATE_SLACK_S, NEVER

DURABLE = "a command and its result are durable"
SIGNED = "a vehicle gets only what was signed for it"
IN_ORDER = "commands arrive in order"
ONCE = "a command that is done is never offered again"
FINAL = "a command that ended unoffered is never offered"
FRESH = "no stale command is offered"
HELD = "pending commands are held after a loss"
LOCKED_OUT = "a revoked vehicle or a replaced key gets no command"
TRUE = "a command's state or refusal has its cause"
FEED = "the feed of commands skips nothing"
HINTED = "an ack says whether a command waits"
UNSHOWN = "no sender is shown a result that has no sender"

RELEASED = "offers of commands that had been held"
NEVER_OFFERED = {"cancelled", "replaced", "expired", "revoked"}
ENDED = NEVER_OFFERED | {"done", "rejected", "abandoned"}
# What each state may become. Those that are not listed are final.
BECOMES = {
    "queued": ENDED | {"held", "offered", "received"},
    "held": ENDED | {"queued", "offered", "received"},
    "offered": {"held", "received", "done", "rejected", "abandoned"},
    "received": {"held", "done", "rejected", "abandoned"},
    "abandoned": {"received", "done", "rejected"},
}
LEAVES = {"cancel": NEVER_OFFERED, "abandon": ENDED | {"received"}}
MAX_PENDING, KEPT = 16, 32


class Command:
    def __init__(self, v, signed):
        self.v, self.id, self.signed_at, self.contents = v, signed["id"], signed["t1"], []
        self.sender, self.setting = signed["content"]["sender"], signed["content"]["setting"]
        self.expires = signed["content"]["expires_ms"] / 1000
        self.calls = defaultdict(list)  # by verb: when each began, and when it was answered
        self.of = defaultdict(list)  # the vehicle's events
        self.pending_at = [signed["t1"]]  # times before which it had not ended
        self.told_with_no_sender = set()  # times
        self.known = []  # each state that it surely reached, and by when

    def first(self):
        """When it was first known to have been accepted."""
        return self.known[0][0] if self.known else NEVER

    @cached_property
    def ends(self):
        """When it was known to have ended. One that was abandoned is pending again if its vehicle takes it."""
        return [t for t, it in self.known if it in ENDED and not (it == "abandoned" and self.of["taken"])]

    def was_called(self, verb, before, after=-NEVER):
        return any(t0 < before and t1 > after for t0, t1 in self.calls[verb])


class CommandJudge:
    def __init__(self, judge):
        self.main, self.fail, self.h, of = judge, judge.fail, judge.h, judge.of
        self.slack = NEVER if judge.dates_step else DATE_SLACK_S
        self.mailboxes, self.feeds, self.news = defaultdict(dict), {}, []
        self.revoking, self.revoked = (
            {e["name"]: e["t1"] for e in of[kind]} for kind in ("sender_revoking", "sender_revoked")
        )
        self.holds = [(e["v"], e["t0"], e["t1"]) for e in of["revoked"] + of["replaced"]]
        self.holds += [(None, judge.disaster, judge.restarted)] * (judge.restarted < NEVER)
        self.holds += [(v, e["t0"], e["t1"]) for e in of["unsafe_recovery_ended"] for v in e["stopped"]]
        self.may_hold = self.holds + [(None, e["t0"], e["t1"]) for e in of["unsafe_recovery_ended"]]
        # What was signed before the new servers ran is held as it arrives.
        self.may_hold += [(None, judge.disaster, judge.restored)] * (judge.restored < NEVER)
        self.events = [e for e in judge.events if not e.get("t0", e["t1"]) < judge.restarted < e["t1"]]
        for e in self.events:
            self.learn(e)

    def command(self, it):
        return self.mailboxes[it["v"]].get(it["id"])

    def named(self, call):
        boxes = [self.mailboxes[v] for v in call["vs"]]
        return [it for box in boxes for it in ([box[call["id"]]] if call["id"] else box.values())]

    def learn(self, e):
        def know(command, state):
            if command:
                command.pending_at += [e["t0"]] if state in ("queued", "held", "offered") else []
                command.known.append((e["t1"], state))
                self.news.append((e["t1"], command))

        if e["e"] == "signed":
            for v in e["vs"]:
                self.mailboxes[v].setdefault(e["id"], Command(v, e)).contents.append(e["content"])
        elif e["e"] == "mail_call":
            for command in self.named(e):
                command.calls[e["verb"]].append([e["t0"], NEVER])
        elif e["e"] == "mail_answer":
            for span in (it for command in self.named(e) for it in command.calls[e["verb"]]):
                span[1] = e["t1"] if span[0] == e["t0"] else span[1]
        elif e["e"] in ("offered", "taken", "finished", "receipted") and (command := self.command(e)):
            command.of[e["e"]].append(e)
            if e["e"] == "offered":
                know(command, "offered")
            elif e["e"] == "receipted" and not self.may_be_lost(command, e):
                know(
                    command,
                    {Outcome.RECEIVED: "received", Outcome.DONE: "done"}.get(e["outcome"], "rejected"),
                )
        for it in e.get("told", []):
            know(self.command(it), it["state"])
            if self.command(it) and not it["sender"]:
                self.command(it).told_with_no_sender.add(e["t1"])

    def judge(self):
        for e in self.events:
            getattr(self, "on_" + e["e"], lambda e: None)(e)
        for box in self.mailboxes.values():
            for command in box.values():
                self.main.counts[
                    f"commands {command.known[-1][1] if command.known else 'never accepted'}"
                ] += 1
        return self

    def binds(self, t, e):
        """Whether what was so at `t` is part of that event's history."""
        return (t > self.main.restarted) == self.h(e) or t < self.main.copied < NEVER

    def known(self, command, e):
        return {state for t, state in command.known if t < e["t0"] and self.binds(t, e)}

    def others(self, v, e, pending_at, but=None):
        """A vehicle's commands that may have been pending between that time and the event's end."""
        return [
            it
            for it in self.mailboxes[v].values()
            if it is not but
            and it.signed_at < e["t1"]
            and not any(t < pending_at and self.binds(t, e) for t in it.ends)
        ]

    def may_be_lost(self, command, e):
        """By a restore, so that the group knows nothing of what the vehicle has."""
        return not any(
            self.binds(t, e) for t in [command.first(), *(it["t1"] for it in command.of["offered"])]
        )

    def is_after_a_loss(self, e):
        return self.h(e) or any(it["t0"] < e["t1"] for it in self.main.of["unsafe_recovery_ended"])

    def may_have_lost_its_letter(self, command, e):
        if (
            self.h(e)
            and command.signed_at < self.main.restarted
            and not command.first() < self.main.copied < NEVER
        ):
            return True
        recoveries = self.main.of["unsafe_recovery_ended"]
        return any(command.signed_at < it["t1"] and it["t0"] < e["t1"] for it in recoveries)

    def may_be_forgotten(self, command, e):
        """A mailbox keeps those that ended last. An erasure, or a restore's loss, can change that order."""
        pending_at = max(it for it in command.pending_at if it < e["t1"])
        pending_at = -NEVER if self.h(e) or self.may_be_erased(command, e) else pending_at
        return len(self.others(command.v, e, pending_at, but=command)) >= KEPT

    def may_be_erased(self, command, e):
        return any(it["v"] == command.v and it["t1"] < e["t1"] for it in self.main.of["erasing"])

    def may_be_held(self, command, e):
        return any(
            v in (None, command.v) and t0 < e["t1"] and t1 > command.signed_at for v, t0, t1 in self.may_hold
        )

    def has_cause(self, command, state, e):
        did = lambda kind: [it for it in command.of[kind] if it["t1"] < e["t1"]]
        if state == "held":
            return self.may_be_held(command, e)
        if state == "received":
            return any(it["outcome"] == Outcome.RECEIVED for it in did("taken"))
        if state == "done":
            return did("finished")
        if state == "rejected":
            return any(it["outcome"] != Outcome.RECEIVED for it in did("taken"))
        if state == "cancelled":
            was_asked = command.was_called("cancel", e["t1"]) or command.was_called("abandon", e["t1"])
            return was_asked or self.may_be_erased(command, e) and self.may_be_held(command, e)
        if state == "replaced":
            later = self.others(command.v, e, command.signed_at, but=command)
            return command.setting and any(
                it.setting == command.setting and it.was_called("send", e["t1"], command.signed_at)
                for it in later
            )
        if state == "expired":
            return command.expires - self.slack < e["t1"]
        if state == "revoked":
            return self.revoking.get(command.sender, NEVER) < e["t1"]
        if state == "abandoned":
            return any(self.has_cause(command, it, e) for it in NEVER_OFFERED)
        return True

    def follows(self, promise, command, state, e):
        for earlier in self.known(command, e):
            if earlier not in ENDED and state != "missing" and self.may_be_held(command, e):
                continue  # A release queues it again, since the vehicle may have a new tracker.
            is_revived = state == "done" and earlier in NEVER_OFFERED - {"cancelled"}
            if is_revived and self.h(e) and self.may_have_lost_its_letter(command, e):
                continue  # It may be a repeat of one that the restore lost. `check_never_offered` judges that.
            if state != earlier and state not in BECOMES.get(earlier, ()):
                return self.fail(promise, e, f"van{command.v}'s {command.id} was {earlier}, and is {state}")

    def on_told(self, e):
        for it in e["told"]:
            command, state = self.command(it), it["state"]
            facts = {"setting": "", **it}
            is_only_a_result = state == "done" and not it["sender"]
            if not command or not any(
                is_only_a_result
                and self.may_have_lost_its_letter(command, e)
                or all(facts[key] == value for key, value in content.items() if key != "payload")
                for content in command.contents
            ):
                self.fail(SIGNED, e, f"nobody signed {it}")
                continue
            self.follows(DURABLE, command, state, e)
            if not self.has_cause(command, state, e):
                self.fail(TRUE, e, f"nothing explains {it}")
            results = [done["result"] for done in command.of["finished"]]
            if state == "done" and it.get("result") not in results:
                if it.get("result") or not self.may_be_erased(command, e):
                    self.fail(DURABLE, e, f"the result of {it} was {results}")
            if state in NEVER_OFFERED:
                self.check_never_offered(command, state, e)

    def check_never_offered(self, command, state, e):
        """A restore may lose a cancel. It may also lose the command, which a repeat then queues as new."""
        is_new = self.h(e) and any(self.main.disaster < t0 < e["t1"] for t0, _ in command.calls["send"])
        is_new = is_new and (state != "cancelled" or self.may_be_erased(command, e))
        for offer in command.of["offered"]:
            if self.binds(e["t1"], offer) or self.h(offer) < self.h(e) and not is_new:
                at = offer["t1"] - self.main.began
                return self.fail(FINAL, e, f"van{command.v} was offered {command.id} at {at:.2f} s")

    def on_mail_answer(self, e):
        self.on_told(e)
        refused = dict(e["refused"])
        if e["id"] and {it["v"] for it in e["told"]} | set(refused) != set(e["vs"]):
            self.fail(TRUE, e, "it does not speak of just those vehicles")
        if e["verb"] == "status" and not all(it["sender"] for it in e["told"]):
            self.fail(UNSHOWN, e, "this was")
        for it in (it for it in e["told"] if it["v"] not in refused):
            if it["state"] not in LEAVES.get(e["verb"], [it["state"]]):
                self.fail(FINAL, e, f"the call succeeded, and left {it}")
        for v, reason in e["refused"]:
            self.main.counts[f"commands refused as {reason}"] += 1
            if not self.is_fair(self.mailboxes[v].get(e["id"]), v, reason, e):
                self.fail(DURABLE if reason == "no_such_command" else TRUE, e, f"van{v}: {reason}")

    def is_only_a_result(self, command, e):
        """A loss took it, and all that is known since is a result with no sender, which no sender is shown."""
        since = {t for t, _ in command.known if t < e["t0"] and self.binds(t, e)}
        return self.may_have_lost_its_letter(command, e) and since <= command.told_with_no_sender

    def is_outdated(self, command, e):
        """A later value of its setting has been sent. After a loss it ends as `abandoned`, since it may have been offered."""
        issued = lambda it: it.contents[0]["issued_ms"]
        return self.may_have_lost_its_letter(command, e) and any(
            it.setting == command.setting != ""
            and issued(it) > issued(command)
            and it.was_called("send", e["t1"])
            for it in self.mailboxes[command.v].values()
        )

    def is_fair(self, command, v, reason, e):
        if reason == "no_such_command":
            return (
                not self.known(command, e)
                or self.may_be_forgotten(command, e)
                or e["verb"] in ("status", "abandon")
                and self.is_only_a_result(command, e)
            )
        if reason == "mailbox_full":
            return len(self.others(v, e, e["t0"], but=command)) >= MAX_PENDING
        if reason == "vehicle_revoked":
            return self.main.revoked(v, e["t0"], e["t1"])[1]
        if reason == "expired":
            return self.has_cause(command, "expired", e)
        if reason == "too_old":
            was_finished = any(it["t1"] < e["t1"] for it in command.of["finished"])
            if was_finished and self.may_have_lost_its_letter(command, e):
                return True
            states = {it["state"] for it in e["told"] if it["v"] == v}
            is_replaced = "replaced" in states or "abandoned" in states and self.is_outdated(command, e)
            was_barred = any(command.was_called(verb, e["t1"]) for verb in ("cancel", "abandon"))
            return (
                is_replaced or was_barred and not self.known(command, e) or self.may_be_forgotten(command, e)
            )
        # Such a group cannot tell an id that it no longer keeps from one that 0.2.0 did and forgot.
        if reason == "may_have_arrived" and self.main.of["founded_before_version_3"]:
            has_no_fate = self.has_cause(command, "expired", e) and "replaced" in self.known(command, e)
            if has_no_fate and self.may_be_forgotten(command, e):
                return True
        surely_unoffered = {"cancelled"} if self.is_after_a_loss(e) else NEVER_OFFERED
        return reason == "may_have_arrived" and not self.known(command, e) & surely_unoffered

    def on_mail_page(self, e):
        self.on_told(e)
        feed = self.feeds.setdefault(e["feed"], {"judged": 0})
        feed.update({(it["v"], it["id"]): it["state"] for it in e["told"]})

    def on_mail_caught_up(self, e):
        feed, due = self.feeds.setdefault(e["feed"], {"judged": 0}), set()
        while feed["judged"] < len(self.news) and self.news[feed["judged"]][0] < e["t0"]:
            due.add(self.news[feed["judged"]][1])
            feed["judged"] += 1
        for command in due:
            if not self.may_be_forgotten(command, e):
                self.follows(FEED, command, feed.get((command.v, command.id), "missing"), e)

    def on_untrusted(self, e):
        self.fail(SIGNED, e, "it was sent an envelope that fails its checks")

    def on_offered(self, e):
        if not (command := self.command(e)):
            return self.fail(SIGNED, e, "nobody signed it for this vehicle")
        if ended := self.known(command, e) & ENDED - NEVER_OFFERED:
            self.fail(ONCE, e, f"it was {ended} before this fetch was sent")
        if e["t0"] > min(command.expires + self.slack, self.revoked.get(command.sender, NEVER)):
            self.fail(FRESH, e, f"{command.sender}'s had {command.expires - e['t0']:.1f} s to live")
        if self.main.revoked(e["v"], e["t0"], e["t1"])[0] or any(
            it["v"] == e["v"] and it["key"] > e["key"] and it["t1"] < e["t0"]
            for it in self.main.of["replaced"]
        ):
            self.fail(LOCKED_OUT, e, "this fetch was first sent after that")
        for v, t0, t1 in self.holds:
            if v in (None, e["v"]) and command.first() < t0 and t1 < e["t0"]:
                is_new = self.h(e) and not self.binds(command.first(), e)
                is_new = is_new and any(self.main.disaster < at < e["t1"] for at, _ in command.calls["send"])
                self.main.counts[RELEASED] += not is_new
                if not is_new and not command.was_called("release", e["t1"], t0):
                    self.fail(HELD, e, f"nobody has released it since {t0 - self.main.began:.2f} s")

    def on_taken(self, e):
        if not (command := self.command(e)) or e["content"] not in command.contents:
            return self.fail(SIGNED, e, "nobody signed this for this vehicle")
        if e["outcome"] != Outcome.RECEIVED:
            return
        if any(it["t1"] < e["t1"] for it in command.of["finished"]):
            self.fail(ONCE, e, "the application had finished it")
        accepted = next((t for t, _ in command.known if self.binds(t, e)), NEVER)
        for later in (it for it in self.mailboxes[e["v"]].values() if it.signed_at > accepted):
            if any(it["t1"] < e["t1"] and self.h(it) == self.h(e) for it in later.of["taken"]):
                return self.fail(
                    IN_ORDER, e, f"{later.id} was signed after this was accepted, and came first"
                )

    def on_ack(self, e):
        if (due := self.due_hint(e)) is not None:
            self.main.counts[f"acks that must say that {'a' if due else 'no'} command waits"] += 1
            if e["hint"] != due:
                self.fail(HINTED, e, "one waited" if due else "the mailbox was empty")

    def due_hint(self, e):
        """What an ack that saved reports must say, or None if it may say either."""
        first, end = e.get("saved", (0, 0))
        if first == end:
            return None
        span = {**e, "t0": e["sent"]}
        pending = self.others(e["v"], span, e["sent"])
        return bool(pending) if all(self.surely_waits(it, span) for it in pending) else None

    def surely_waits(self, command, e):
        """It had been accepted, was never held, and was first offered later."""
        offers = command.of["offered"]
        return (
            self.known(command, e)
            and offers
            and all(it["t0"] > e["t1"] and self.h(it) == self.h(e) for it in offers)
            and not self.may_be_held(command, e)
        )
