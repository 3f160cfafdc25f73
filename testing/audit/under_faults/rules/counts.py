"""A session's count includes every report that any reader has been told of, even before its vehicle has had the ack."""

from collections import defaultdict

from judge import Rising

RISES = "a session's count never falls"
ERASED = "a session's erased count never falls"


def stated(e):
    """The vehicles whose counts an answer gives, with those counts."""
    if e["e"] == "summary" and e["answer"]:
        return [(e["v"], e["answer"]["reports"])]
    if e["e"] == "query" and e["end"] is not None and not {"since_ms", "until_ms"} & set(e["ask"]):
        return [(e["v"], e["end"])]
    if e["e"] == "list":
        return [(van["v"], van["reports"]) for van in e["vans"] if van["v"] is not None]
    return []


def implied(e):
    if e["e"] == "query":
        return [(e["v"], row[0] + 1) for row in e["rows"][-1:] if isinstance(row, list)]
    return [(v, seq + 1) for v, seq, *_ in e["rows"]] if e["e"] in ("page", "export") else []


def broken(truth, events):
    saved, erased = defaultdict(Rising), defaultdict(Rising)
    for e in events:
        h = truth.h(e)
        for v, count in stated(e):
            if count < (known := saved[h, v].at(e["t0"])):
                yield RISES, e, f"van{v} has {count}, after a reader was told of {known}"
        for v, count in stated(e) + implied(e):
            saved[h, v].add(e["t1"], count)
        if e["e"] == "summary" and e["answer"]:
            if e["answer"]["erased"] < (known := erased[h, e["v"]].at(e["t0"])):
                yield ERASED, e, f"an earlier summary gave {known}"
            erased[h, e["v"]].add(e["t1"], e["answer"]["erased"])


def forgeries(truth):
    for field, promise in ("reports", RISES), ("erased", ERASED):
        if not (first := next((e for e in truth.of["summary"] if e["answer"] and e["answer"][field]), None)):
            continue
        v, fewer = first["v"], first["answer"][field] - 1
        follows = lambda e, first=first: (
            first["t1"] < e["t0"] and truth.h(e) == truth.h(first) and first["v"] in dict(stated(e))
        )
        if e := truth.last("summary", follows):
            yield promise, e, {"answer": {**e["answer"], field: fewer}}
        if promise == RISES and (e := truth.last("query", follows)):
            yield promise, e, {"end": fewer}
        if promise == RISES and (e := truth.last("list", follows)):
            yield promise, e, {"vans": [{"v": v, "reports": fewer}]}
