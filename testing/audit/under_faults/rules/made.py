"""`made_ms` says when a report was made. An answer's `made` has [vehicle, seq, made_ms] for each report that gives one."""

from judge import DATE_SLACK_S

BEFORE = "made_ms is before received_ms"
SAME = "made_ms is the same everywhere"
NOT_EARLY = "made_ms is not early"
NOT_LATE = "made_ms is late by at most 2 s and its packet's delay"

LATE_S = 2


def reports(e):
    """Gives each one's vehicle, seq, received_ms, and made_ms or None."""
    made = {(v, seq): date for v, seq, date in e["made"]}
    if e["e"] == "query":
        rows = [[e["v"], *row] for row in e["rows"] if isinstance(row, list)]
    elif e["e"] == "list":
        rows = [[van["v"], *van["latest"]] for van in e["vans"] if van["latest"]]
    else:
        rows = e["rows"]
    return ((v, seq, received, made.get((v, seq))) for v, seq, received, *_ in rows)


class Origins:
    """What the vehicles know. A wait is on the vehicle's own clock and ends as the packet is sealed, so no delay is in it."""

    def __init__(self, truth):
        self.truth, self.pushes = truth, {(e["v"], e["n"]): e for e in truth.of["pushed"]}
        self.sealed = {
            truth.key(truth.h(e), e["v"], seq): e["aged_at"]
            for e in truth.of["ack"]
            if e.get("aged_at")
            for seq in range(*e.get("saved", (0, 0)))
        }

    def push(self, h, v, seq):
        is_renumbered = h and seq >= self.truth.base.get(v, 0)
        return self.pushes.get((v, seq + is_renumbered * self.truth.shift.get(v, 0)))

    def wait(self, key):
        return self.sealed[key] - self.push(*key)["at"] if key in self.sealed else 0


def broken(truth, events):
    origins, known = Origins(truth), {}
    for e in (e for e in events if "made" in e and not truth.may_be_a_lost_historys_table(e)):
        h = truth.h(e)
        for v, seq, received, made in reports(e):
            if (key := truth.key(h, v, seq)) in known and known[key] == made:
                continue
            it = f"van{v}'s number {seq} was received at {received} and made at {made}"
            if known.setdefault(key, made) != made:
                yield SAME, e, f"{it}, but elsewhere at {known[key]}"
            if made is not None and made >= received:
                yield BEFORE, e, it
            if not (push := origins.push(*key)):
                continue  # The judge has failed it.
            if made is not None and not truth.dates_step and made / 1000 < push["t0"] - DATE_SLACK_S:
                yield NOT_EARLY, e, f"{it}, and was pushed at {push['t0']}"
            if (received - (made or received)) / 1000 < origins.wait(key) - LATE_S:
                yield NOT_LATE, e, f"{it}, and had waited {origins.wait(key):.3f} s"


def forgeries(truth):
    for kind in ("query", "list", "page", "export", "table"):
        if e := truth.last(kind, lambda e: e["t1"] < truth.disaster and any(reports(e))):
            v, seq, received, _ = next(reports(e))
            yield BEFORE, e, {"made": [[v, seq, received]]}
    origins = Origins(truth)
    # The final export comes after queries that gave the same reports.
    if e := truth.last("export", lambda e: e["is_final"] and e["made"] and not truth.h(e)):
        yield SAME, e, {"made": [[v, seq, date - 1] for v, seq, date in e["made"]]}
        if not truth.dates_step:
            early = lambda v, seq: int(1000 * (origins.push(0, v, seq)["t0"] - DATE_SLACK_S)) - 1
            yield NOT_EARLY, e, {"made": [[v, seq, early(v, seq)] for v, seq, _ in e["made"]]}
        if any(origins.wait((0, v, seq)) > LATE_S for v, seq, _ in e["made"]):
            yield NOT_LATE, e, {"made": []}
