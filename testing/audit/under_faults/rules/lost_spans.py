"""After a restore, the span of dates that is refused as lost is no wider than it must be."""

import json

from judge import DATE_SLACK_S, NEVER, problem_in

NEEDED = "a restore refuses only what it may have lost"
SINCE_THE_SPLIT = "a split shard's lost span begins no earlier than the shard"  # See bug 3722.


def gap_in(truth, e):
    if e["e"] == "refused" and e["status"] == 410 and truth.h(e) and '"Lost"' in e["text"]:
        return problem_in(e)["refusal"]["Lost"]["gap"]
    return None


def begun_ms(truth):
    """The last shard commits its first entry once the faults of a harried start have passed."""
    return 1000 * (truth.of["healed"][0]["t1"] + 1) + truth.date_error_ms if truth.of["healed"] else NEVER


def copied_ms(truth, v):
    """A date up to which the copied disks had all of that vehicle's shard, or 0."""
    if truth.copied == NEVER or not (count := truth.acked[0, v].at(truth.copied)):
        return 0
    return 1000 * (truth.sent[v].when(count) - DATE_SLACK_S) - truth.date_error_ms


def may_be_a_blackouts(truth, e, gap):
    """A query by date is refused for every earlier blackout too. Before group version 3, the founding is one."""
    faults = [it["t1"] + it.get("length", 0) for it in truth.of["fault"] if it["t1"] < truth.copied]
    latest = max(faults, default=truth.began) + DATE_SLACK_S
    return {"since_ms", "until_ms"} & set(e["ask"]) and 0 < gap["from"] < 1000 * latest + truth.date_error_ms


def saved_since(truth, e):
    return truth.acked[1, e["v"]].at(e["t0"]) - truth.base.get(e["v"], 0) if "v" in e else 0


def has_recovered_since(truth):
    return any(truth.restarted < it["t1"] for it in truth.of["unsafe_recovery"])


def has_split(truth, v):
    shards = [it for e in truth.of["last_status"] for it in e["status"].get("shards", [])]
    return any(it["parent"] == int(truth.vans[v]["session"][:4], 16) for it in shards)


def broken(truth, events):
    for e in events:
        if not (gap := gap_in(truth, e)):
            continue
        ask = e.get("ask", {})
        if 0 < ask.get("last", 0) <= saved_since(truth, e):
            yield NEEDED, e, "the new group saved all of those reports"
        if has_recovered_since(truth):
            continue
        if gap["from"] > begun_ms(truth):
            yield NEEDED, e, "the loss begins after the new group had begun"
        if "v" in e and gap["from"] < copied_ms(truth, e["v"]) and not may_be_a_blackouts(truth, e, gap):
            is_a_childs = gap["from"] == 0 and has_split(truth, e["v"])
            yield (
                SINCE_THE_SPLIT if is_a_childs else NEEDED,
                e,
                "the loss begins before a report that the copies had",
            )
        ends = max(ask.get("since_ms", e.get("since")) or 0, gap["until"])
        if ("v" not in e or saved_since(truth, e) > 0) and ends > begun_ms(truth):
            yield NEEDED, e, "the loss runs on after the new group had begun"


def forgeries(truth):
    if not (e := truth.last("refused", lambda e: gap_in(truth, e) and saved_since(truth, e) > 0)):
        return
    yield NEEDED, e, {"ask": {"last": 1}}
    if has_recovered_since(truth) or begun_ms(truth) == NEVER:
        return
    changes = [{"from": begun_ms(truth) + 1}, {"until": begun_ms(truth) + 1}]
    if copied := copied_ms(truth, e["v"]):
        changes.append({"from": copied - 1})
    for change in changes:
        refusal = {"Lost": {"gap": {**gap_in(truth, e), **change}}}
        yield NEEDED, e, {"ask": {}, "text": json.dumps({**problem_in(e), "refusal": refusal})}
