"""What a guest may read, and when. The audit log must have each call."""

from collections.abc import Iterator

from judge import DATE_SLACK_S, Judge

EARLIER = "a dated reader gets no earlier report"
LATER = "a dated reader gets every later report"
EXPIRED = "an expired credential is refused"
REVOKED = "a revoked issuer's credentials are refused"
AUDITED = "the audit log has each call once"


def broken(truth: Judge, events: list[dict]) -> Iterator[tuple[str, dict, str]]:
    for e in events:
        if e["e"] == "dated":
            if any(v != e["v"] or seq < e["first"] for v, seq, *_ in e["given"]):
                yield EARLIER, e, "it did"
            start = truth.skip(0, e["v"], e["first"], e["t1"], expiry=True)
            least = truth.least(0, e["v"], e["t0"])
            # A page may stop short, if it gives some and its `end` says that there are more.
            is_a_part = e["given"] and (e["end"] or 0) >= least
            due = {(seq, seq) for seq in range(start, e["given"][-1][1] + 1 if is_a_part else least)}
            if e["is_whole"] and not truth.of["alike"] and due - {(seq, n) for _, seq, _, n in e["given"]}:
                yield LATER, e, "some are missing or wrong"
        elif e["e"] == "guest" and e["status"] == 200:
            if "revoked" in e["how"] and e["t0"] > e["ends"]:
                yield REVOKED, e, "it was answered"
            if "expires" in e["how"] and e["t0"] > e["ends"] + DATE_SLACK_S and not truth.dates_step:
                yield EXPIRED, e, "it was answered"
    yield from unaudited(truth, events)


def unaudited(truth: Judge, events: list[dict]) -> Iterator[tuple[str, dict, str]]:
    """A crash may lose a process's last lines. So a call must be there if a later one to that process is."""
    lines, has_a_later = {}, {}
    for mark, *line in (it for e in truth.of["audit_logs"] for it in e["lines"]):
        lines.setdefault(mark, []).append(line)
    for e in reversed(events):
        if e["e"] == "starting":
            has_a_later[e["host"]] = False
        elif e["e"] == "marked":
            found = lines.get(e["mark"], [])
            if found != [e["line"]] and (found or has_a_later.get(e["host"])):
                yield AUDITED, e, f"it has {found}"
            has_a_later[e["host"]] = has_a_later.get(e["host"]) or bool(found)


def forgeries(truth: Judge) -> Iterator[tuple[str, dict, dict]]:
    if e := truth.last("dated", lambda e: True):
        yield EARLIER, e, {"given": [[e["v"], e["first"] - 1, 0, 0]]}
    is_owed = lambda e: (
        truth.skip(0, e["v"], e["first"], e["t1"], expiry=True) < truth.least(0, e["v"], e["t0"])
    )
    if not truth.of["alike"] and (e := truth.last("dated", lambda e: e["is_whole"] and is_owed(e))):
        yield LATER, e, {"given": []}
        yield LATER, e, {"given": [[e["v"], e["first"] - 2, 0, 0]], "end": None}
    is_late = lambda e: e["t0"] > e["ends"] + DATE_SLACK_S
    for promise, word in [(REVOKED, "revoked")] + [(EXPIRED, "expires")] * (not truth.dates_step):
        answered = {e["how"] for e in truth.of["guest"] if e["status"] == 200 and word in e["how"]}
        if e := truth.last("guest", lambda e, answered=answered: e["how"] in answered and is_late(e)):
            yield promise, e, {"status": 200}
    logged = {it[0] for e in truth.of["audit_logs"] for it in e["lines"]}
    if e := truth.last("marked", lambda e: e["mark"] in logged):
        yield AUDITED, e, {"line": ["another.reader.wrenfield", 200]}
        restarted = max(
            it["t1"] for it in truth.of["starting"] if it["host"] == e["host"] and it["t1"] < e["t1"]
        )
        if earlier := truth.last(
            "marked", lambda it: it["host"] == e["host"] and restarted < it["t1"] < e["t1"]
        ):
            yield AUDITED, earlier, {"mark": 0}
