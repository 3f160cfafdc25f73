"""`status` means what docs/health.md says."""

from collections import Counter

CODE = "`status` exits with its condition's code"
WORD = "a condition follows from the claims"
ALL_UP = "healthy means that every server is up"
ACKS = "`status` claims no acks for a shard without a majority"
SITES = "no log has over two voters in a site"

CODES = {"healthy": 0, "unproven": 3, "degraded": 4, "stalled": 5}
ACKS_EVIDENCE_S = 6


def down_since(e, t):
    return {server for server, since in e["down"] if since < t}


def condition_of(claims):
    if "fails" in claims.values():
        return "stalled" if claims["acks"] == "fails" else "degraded"
    return "unproven" if "unproven" in claims.values() else "healthy"


def broken(truth, events):
    for e in events:
        if e["e"] in ("status", "waited") and e["code"] == 0 and (down := down_since(e, e["t0"])):
            yield ALL_UP, e, f"{sorted(down)} were not"
        if e["e"] != "status":
            continue
        if e["code"] != CODES[e["condition"]]:
            yield CODE, e, "this did not"
        if e["condition"] != condition_of(e["claims"]):
            yield WORD, e, f"they make it {condition_of(e['claims'])}"
        long_down = down_since(e, e["t0"] - ACKS_EVIDENCE_S)
        for log in e["logs"]:
            if e["claims"]["acks"] == "holds" and log["is_open"] and len(long_down & set(log["voters"])) >= 3:
                yield ACKS, e, f"{sorted(long_down)} were down"
            if max(Counter(e["sites"].get(str(it), it) for it in log["voters"]).values(), default=0) > 2:
                yield SITES, e, f"one has {log['voters']}"


def forgeries(truth):
    if not (e := truth.last("status", lambda e: True)):
        return
    holding = dict.fromkeys(e["claims"], "holds")
    yield CODE, e, {"condition": "degraded", "code": 0}
    yield WORD, e, {"condition": "degraded", "claims": {**holding, "acks": "fails"}}
    yield WORD, e, {"condition": "healthy", "claims": {**holding, "redundancy": "unproven"}}
    logs, long_ago = [{"is_open": True, "voters": [1, 2, 3, 4, 5]}], e["t0"] - ACKS_EVIDENCE_S - 0.1
    yield SITES, e, {"logs": logs, "sites": dict.fromkeys("123", "s1")}
    yield ACKS, e, {"logs": logs, "claims": holding, "down": [[it, long_ago] for it in (1, 2, 3)]}
    for kind in ("status", "waited"):
        yield ALL_UP, e, {"e": kind, "code": 0, "down": [[1, e["t0"] - 0.1]]}
