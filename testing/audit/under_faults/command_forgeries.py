"""Shows that the judge of commands can fail: each forgery changes a real record a little, and must be caught."""

import command_judge as promises
from command_judge import NEVER_OFFERED, CommandJudge
from judge import Judge

# The rest of a record does not bear on commands, and is left out to save time.
KINDS = {"signed", "offered", "taken", "finished", "receipted", "sender_revoking", "sender_revoked"}
KINDS |= {"mail_call", "mail_answer", "mail_page", "mail_caught_up", "revoked", "replaced", "erasing"}
KINDS |= {"fault", "copied", "disaster", "restarted", "restored", "unsafe_recovery_ended"}


def forgeries(truth):
    """Gives the promise that a forgery breaks, the events to take out, and those to put in. Each is skipped if the record has nothing to make it from."""
    of, commands = truth.main.of, [it for box in truth.mailboxes.values() for it in box.values()]
    first = lambda candidates: next(iter(candidates), None)
    offer = lambda it, t: {"e": "offered", "v": it["v"], "id": it["id"], "key": 0, "t0": t, "t1": t + 1e-4}
    answers = [(e, it) for e in of["mail_answer"] for it in e["told"] if len(e["vs"]) == 1]
    for state in sorted(NEVER_OFFERED):
        if found := first((e, it) for e in of["mail_page"] for it in e["told"] if it["state"] == state):
            e, it = found
            yield promises.FINAL, [], [offer(it, e["t1"] + 1e-3)]
            yield promises.FINAL, [], [offer(it, truth.command(it).signed_at + 1e-4)]
    if found := first(
        (e, it)
        for e, it in answers
        if "done" in truth.known(truth.command(it), e)
        and not truth.may_be_forgotten(truth.command(it), e)
        and not truth.may_be_erased(truth.command(it), e)
    ):
        e, it = found
        yield promises.DURABLE, [e], [{**e, "told": [], "refused": [[it["v"], "no_such_command"]]}]
        for change in ({"state": "queued"}, {"result": "forged"}, {"result": None}):
            yield promises.DURABLE, [e], [{**e, "told": [{**it, **change}]}]
        yield (
            promises.DURABLE,
            [e],
            [{**e, "verb": "status", "told": [], "refused": [[it["v"], "no_such_command"]]}],
        )
        yield promises.UNSHOWN, [e], [{**e, "verb": "status", "told": [{**it, "sender": ""}]}]
        yield promises.ONCE, [], [offer(it, e["t1"] + 1e-3)]
        yield promises.FINAL, [e], [{**e, "verb": "cancel", "refused": []}]
        yield promises.TRUE, truth.command(it).of["finished"], []
    if e := first(e for e, it in answers if len(truth.others(it["v"], e, e["t0"])) < promises.MAX_PENDING):
        yield promises.TRUE, [e], [{**e, "told": [], "refused": [[e["vs"][0], "mailbox_full"]]}]
    is_sure = lambda e, it: not truth.main.h(e) and not truth.may_be_forgotten(truth.command(it), e)
    if e := first(
        e
        for e, it in answers
        if it["state"] == "abandoned"
        and is_sure(e, it)
        and truth.known(truth.command(it), e)
        and not truth.is_after_a_loss(e)
    ):
        yield promises.TRUE, [e], [{**e, "verb": "send", "refused": [[e["vs"][0], "too_old"]]}]
    if e := first(of["taken"]):
        yield promises.SIGNED, [e], [{**e, "content": {**e["content"], "payload": "another"}}]
        yield promises.SIGNED, [], [{**e, "v": -1}]
    if e := first(of["offered"]):
        command = truth.command(e)
        revoked = {"e": "sender_revoked", "name": command.sender, "t1": e["t0"] - 1e-3}
        yield promises.FRESH, of["sender_revoked"], [revoked]
        if not truth.main.dates_step:
            yield promises.FRESH, [], [offer(e, command.expires + truth.slack + 1)]
        replaced = {"e": "replaced", "v": e["v"], "key": 99, "t0": e["t0"] - 2e-3, "t1": e["t0"] - 1e-3}
        yield promises.LOCKED_OUT, [], [replaced]
    if truth.main.counts[promises.RELEASED]:
        yield promises.HELD, [e for e in of["mail_call"] if e["verb"] == "release"], []
    taken = [it for it in commands if it.of["finished"] and it.of["finished"][0]["t1"] < truth.main.disaster]
    if found := first((a, b) for a in taken for b in taken if a.v == b.v and a.first() < b.signed_at):
        a, b = (it.of["taken"][0] for it in found)
        yield promises.IN_ORDER, [a], [{**a, "t1": b["t1"] + 1e-3}]
    if found := first(
        (e, it)
        for e in of["mail_caught_up"]
        for it in taken
        if "done" in truth.known(it, e) and not truth.may_be_forgotten(it, e)
    ):
        e, command = found
        pages = [page for page in of["mail_page"] if page["feed"] == e["feed"]]
        rest = lambda page: [it for it in page["told"] if (it["id"], it["state"]) != (command.id, "done")]
        yield promises.FEED, pages, [{**page, "told": rest(page)} for page in pages]
    for hint in (False, True):
        if e := first(e for e in of["ack"] if truth.due_hint(e) is hint):
            yield promises.HINTED, [], [{**e, "hint": not hint}]


def trials(truth):
    events = [e for e in truth.main.events if e["e"] in KINDS]
    for promise, real, forged in forgeries(truth):
        gone = set(map(id, real))
        doctored = sorted([e for e in events if id(e) not in gone] + forged, key=lambda e: e["t1"])
        yield promise, bool(CommandJudge(Judge(doctored)).judge().main.broken[promise])
