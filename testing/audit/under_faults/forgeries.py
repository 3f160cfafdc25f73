"""Shows that the judge can fail: each forgery alters one event of a real record, and must be caught."""

import json
import re
import sys
from pathlib import Path

import command_forgeries
import rules
from command_judge import CommandJudge
from judge import NEVER, Judge, load

BULKY = {"ack", "query", "list", "export", "table", "feed_file", "topic", "summary", "refused", "pushed"}
BULKY |= {"junk", "dated", "copies"}


def forgeries(truth):
    """Gives the promise that a forgery breaks, and the events to put in the place of one. Each is skipped if the record has nothing to make it from."""

    def last(kind, suits):
        return next((e for e in reversed(truth.of[kind]) if e["t1"] < truth.disaster and suits(e)), None)

    clean = lambda e: (
        e["v"] % 3 == 0 and len(e["rows"]) > 3 and all(isinstance(row, list) for row in e["rows"])
    )
    kept = lambda row, e: (
        row[0] % 3 == 0
        and row[1] < truth.least(0, row[0], e["t0"])
        and row[1] > truth.expired(0, row[0], NEVER)
    )
    if e := last("query", lambda e: clean(e) and e["ask"] == {"from": 0} and e["end"] is None) or last(
        "query", lambda e: clean(e) and "last" in e["ask"]
    ):
        yield "a query has no gaps", e, [{**e, "rows": e["rows"][:1] + e["rows"][2:]}]
        yield "a query has no gaps", e, [{**e, "rows": e["rows"][:-3], "end": e["end"] and e["end"] - 3}]
        yield (
            "reports are the ones that were sent",
            e,
            [{**e, "rows": [[*e["rows"][0][:2], -1]] + e["rows"][1:]}],
        )
    if e := last("query", lambda e: clean(e) and e["rows"][-1][0] > truth.expired(0, e["v"], NEVER)):
        yield (
            "only what was erased or has expired is gone",
            e,
            [{**e, "rows": [{"kept_from": e["rows"][-1][0]}] + e["rows"][-1:]}],
        )
    if e := last(
        "query",
        lambda e: clean(e) and "since_ms" in e["ask"] and e["rows"][1][0] < truth.least(0, e["v"], e["t0"]),
    ):
        yield "a span has every report within it", e, [{**e, "rows": e["rows"][1:]}]
    if e := last(
        "query",
        lambda e: e["rows"] and isinstance(e["rows"][0], dict) and truth.erased(0, e["v"], e["t0"], True),
    ):
        yield (
            "erased reports are not given out",
            e,
            [{**e, "rows": [[0, truth.dates.get((0, e["v"], 0), 0), 0]]}],
        )
    if e := last("ack", lambda e: e.get("outcome") == "SAVED" and e["saved"][0] < e["saved"][1]):
        salted_anew = e["nonce"][:18] + f"{int(e['nonce'][18:], 16) ^ 1:06x}"
        yield "at most once", e, [e, {**e, "nonce": "00"}]
        for nonce in (salted_anew, f"{int(e['nonce'], 16) ^ 1 << 46:024x}"):
            yield "no range of nonces is granted twice", e, [e, {**e, "nonce": nonce, "saved": [0, 0]}]
        yield "no range of nonces is granted twice", e, [e, {**e, "sealer": "another", "saved": [0, 0]}]
        yield "no nonce is used twice", e, [e, {**e, "crc": 0, "saved": [0, 0]}]
        yield (
            "a revoked vehicle saves nothing",
            e,
            [{"e": "revoked", "v": e["v"], "t0": e["sent"] - 2e-3, "t1": e["sent"] - 1e-3}, e],
        )
        yield (
            "an old key lasts 10 s",
            e,
            [
                {"e": "rekey", "ok": True, "t0": e["sent"] - 12, "t1": e["sent"] - 11},
                {**e, "epoch_known": e["sent"] - 13},
            ],
        )
    if e := last("welcome", lambda e: True):
        yield "no welcome's key is used twice", e, [e, {**e, "crc": 0}]
    if e := last("unread", lambda e: True):
        yield "each release reads what the other sends", e, [{**e, "counts": {"bad_frame": 1}}]
    if e := last("border", lambda e: True):
        yield "reports stay in their region", e, [{**e, "abroad": ["data1/shards/6/piece.parquet"]}]
    if e := last("list", lambda e: any(van["latest"] and van["latest"][0] for van in e["vans"])):
        yield "the list has each vehicle once", e, [{**e, "vans": [van for van in e["vans"] if van["v"]]}]
        yield (
            "latest is the very last report",
            e,
            [{**e, "vans": [{**van, "latest": None, "missing": "expired"} for van in e["vans"]]}],
        )
    if e := last(
        "page",
        lambda e: (
            not truth.feeds[e["id"]]["told"]
            and len(mine := [row for row in e["rows"] if kept(row, e)]) > len({row[0] for row in mine})
        ),
    ):
        row = next(
            row
            for row in e["rows"]
            if kept(row, e) and any(other[:2] == [row[0], row[1] + 1] for other in e["rows"])
        )
        yield (
            "the feed skips nothing in silence",
            e,
            [{**e, "rows": [other for other in e["rows"] if other is not row]}],
        )
        yield "the feed gives each report once, in order", e, [{**e, "rows": e["rows"] + [row]}]
    for kind, promise in [
        ("export", "an export has every report once"),
        ("feed_file", "`feed --cursors` gives each report at least once"),
        ("table", "the table has each archived report once"),
        ("topic", "the sink gives each report once, in order"),
    ]:
        if e := last(
            kind,
            lambda e, kind=kind: (
                any(kept(row, e) for row in e["rows"]) and (kind != "table" or e.get("whole"))
            ),
        ):
            gone = next(row for row in e["rows"] if kept(row, e))
            yield promise, e, [{**e, "rows": [row for row in e["rows"] if row[:2] != gone[:2]]}]
    if not truth.dates_step and (
        e := last(
            "refused",
            lambda e: (
                e["status"] == 410
                and '"Lost"' in e["text"]
                and truth.has_kept(e.get("v"), 0, json.loads(e["text"])["refusal"]["Lost"]["gap"]["until"])
            ),
        )
    ):
        since_ever = re.sub(r'"from":\d+', '"from":0', e["text"])
        yield "acknowledged reports stay readable", e, [{**e, "text": since_ever}]
    if e := last("erased", lambda e: e["below"] is not None and e["below"] < truth.least(0, e["v"], e["t0"])):
        url = f"/v1/sessions/{truth.vans[e['v']]['session']}/erase?"
        refusal = {"e": "refused", "status": 409, "url": url, "text": '{"error": "erased already"}'}
        yield "no error but 503 without cause (409)", e, [e, {**e, **refusal}]
    if e := last("purged", lambda e: True):
        yield (
            "a purge destroys the bytes",
            e,
            [{**e, "out": "", "found": [[1, "shards/0/piece.parquet"]], "removed": [2]}],
        )


def examine(folder, doctor=True):
    """Whether a promise was broken, and a summary."""
    events = load(folder)
    truth = Judge(events).judge()
    commands = CommandJudge(truth).judge()
    rules.judge(truth)
    print("; ".join(f"{count} {what}" for what, count in sorted(truth.counts.items())))
    for promise, evidence in truth.broken.items():
        print(f"\n*** {promise}: {len(evidence)} times", *evidence[:3], sep="\n    ")
    if truth.of["own_error"]:
        print(truth.of["own_error"][0]["text"], "the recorder itself failed", sep="\n")
    caught, tried = [], []
    for promise, real, forged in forgeries(truth) if doctor else []:
        doctored = sorted(
            [e for e in events if e is not real and e["t1"] < truth.disaster] + forged, key=lambda e: e["t1"]
        )
        # All but the forgery's own kind of answer, and the record of what was done, is left out, to save time.
        doctored = [e for e in doctored if e["e"] not in BULKY or any(e is f for f in forged) or e is real]
        judged = Judge([e for e in doctored if e["e"] not in ("page", "caught_up") or real["e"] == "page"])
        judged.dates = dict(truth.dates)
        caught.append(
            any(f"{real['t1'] - judged.began:.2f} s" in line for line in judged.judge().broken[promise])
        )
        tried += [promise] * caught[-1]
        if not caught[-1]:
            print(f"the judge missed a forgery against: {promise}")
    for promise, is_caught in [*command_forgeries.trials(commands), *rules.trials(truth)] if doctor else []:
        caught.append(is_caught)
        tried += [promise] * is_caught
        if not is_caught:
            print(f"the judge missed a forgery against: {promise}")
    broken = {promise: evidence[0] for promise, evidence in truth.broken.items() if evidence}
    findings = {"broken": broken, "tried": sorted(set(tried)), "counts": truth.counts}
    findings["is_sound"] = all(caught) and not truth.of["own_error"]
    Path(folder, "findings.json").write_text(json.dumps(findings))
    if not truth.broken and (truth.of["own_error"] or not all(caught)):
        print("inconclusive")
        sys.exit(2)
    return (
        bool(truth.broken),
        f"{'; '.join(truth.broken) or 'every answer was right, and everything recovered'} ({sum(caught)} of {len(caught)} doctored records were rejected)",
    )
