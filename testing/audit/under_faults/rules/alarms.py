"""`perhaps_incomplete` is on just the vehicles that have raised alarms. Nobody clears one here."""

from judge import NEVER

FLAGGED = "a vehicle that has raised an alarm is flagged"
UNFLAGGED = "only a vehicle that has lost reports is flagged"


def raised_at(truth):
    """The packet that raises an alarm is the one whose ack renumbers the vehicle."""
    return {e["v"]: e["t1"] for e in truth.of["renumbered"] if e["group_was_behind"]}


def may_have_raised(truth, e, v):
    return truth.h(e) and (v in truth.shift or truth.base.get(v, 0) < truth.acked[0, v].at(NEVER))


def broken(truth, events):
    raised = raised_at(truth)
    for e in events:
        for v, is_flagged in e.get("flags", []):
            if is_flagged and not may_have_raised(truth, e, v):
                yield UNFLAGGED, e, f"van{v} is flagged"
            if not is_flagged and raised.get(v, NEVER) < e["t0"]:
                yield FLAGGED, e, f"van{v} is not"


def forgeries(truth):
    raised = raised_at(truth)
    is_due = lambda e: any(raised.get(v, NEVER) < e["t0"] for v, _ in e["flags"])
    for kind in ("query", "summary", "list", "page", "export"):
        if e := truth.last(kind, lambda e: e["flags"] and not truth.h(e)):
            yield UNFLAGGED, e, {"flags": [[e["flags"][0][0], True]]}
        if e := truth.last(kind, is_due):
            yield FLAGGED, e, {"flags": [[v, False] for v, _ in e["flags"]]}
