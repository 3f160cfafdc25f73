"""A gateway dates its reports, and fetches and finishes commands, through a split and the death of two servers. Another
gateway must see and change none of that. It also tries bad input."""

import base64
import json
import time

from group import Group, verdict, wait_for
from https import call

group, faults = Group([2, 2, 1]).found(), []
for role, name in ("gateway", "depot"), ("gateway", "rival"), ("sender", "dispatch"):
    group.must("credential", "issue", role, name)
for name, gateway in ("van", "depot"), ("bus", "depot"), ("cab", "rival"):
    group.must("enroll", name, "--gateway", gateway)
group.must("enroll", "own")


def expect(what, got, wanted):
    if got != wanted:
        faults.append(f"{what}: {got!r}, and not {wanted!r}")


def ask(who, path, body=...):
    """The first answer that is not "try again"."""
    answers = []

    def is_answered():
        method = "GET" if body is ... else "POST"
        answers.append(call(group, 5, f"credentials/{who}.gateway", method, f"/v1/{path}", body))
        return answers[-1][0] not in (0, 503)

    wait_for(f"an answer to {path}", is_answered)
    return answers[-1]


def relay(who, name, fetch=True, **receipt):
    """The payload that it fetched, or why it was refused, or None."""
    errand = {"session": sessions[name], "fetch": fetch} | ({"receipt": receipt} if receipt else {})
    status, answer = ask(who, "commands/relay", {"vehicles": [errand]})
    if status != 200:
        return status
    fetched.update({decoded(it["payload"]): it for it in answer["commands"]})
    words = [decoded(it["payload"]) for it in answer["commands"]] + [it["reason"] for it in answer["refused"]]
    return " ".join(words) or None


def finish(who, name, payload, outcome, result=b"", **more):
    receipt = {"id": fetched[payload]["id"], "digest": fetched[payload]["digest"], "outcome": outcome}
    return relay(who, name, **receipt | {"result": base64.b64encode(result).decode()} | more)


def decoded(text):
    return base64.b64decode(text).decode()


def lines(*words):
    return [json.loads(it) for it in group.must(*words).splitlines()]


def states(name):
    return [(it["state"], decoded(it.get("result", ""))) for it in lines("command", "status", name, "--json")]


def feed(who):
    return lines("command", "feed", "--credentials", f"{group.dir}/credentials/{who}.gateway")


sessions = {it: ask("depot", f"vehicles/{it}")[1]["session"] for it in ("van", "bus", "cab", "own")}
fetched = {}

made = int(time.time() * 1000) - 3_600_000
part = {"session": sessions["van"], "next": 0, "hash": "0" * 32}
for dates, status in (
    ([made // 1000], 400),
    ([made * 1000], 400),
    ([made - 60_000], 200),
    ([made - 60_000, made, None, made + 86_400_000], 200),
):
    batch = {"writer": 1, "parts": [part | {"reports": ["aGk="] * len(dates), "made_ms": dates}]}
    expect(f"the dates {dates}", ask("depot", "batches", batch)[0], status)
batch["parts"][0]["made_ms"].pop()
expect("too few dates", ask("depot", "batches", batch)[0], 400)
saved = [it.get("made_ms") for it in json.loads(group.must("query", "van", "--format", "json"))]
expect("the minutes of making", [it and round((it - made) / 60_000) for it in saved], [-1, 0, None, None])

for name, payload in ("van", "1"), ("van", "2"), ("van", "3"), ("van", "4"), ("bus", "b"), ("own", "o"):
    group.must("command", "send", name, "--payload", payload, "--key", payload)
expect("the rival's feed", feed("rival"), [])
expect("the feed", {it["session"] for it in feed("depot")}, {sessions["van"], sessions["bus"]})
expect("others' fetches", [relay("rival", "van"), relay("depot", "own")], ["not_given"] * 2)
expect("what those offered", states("van") + states("own"), [("queued", "")] * 5)

expect("a fetch and its repeat", [relay("depot", "van"), relay("depot", "van")], ["1", "1"])
cancels = [group.run("command", "cancel", "van", "--key", it).returncode == 0 for it in "12"]
expect("cancels of a fetched and a queued command", cancels, [False, True])
expect("the rival's result", finish("rival", "van", "1", "done", b"forged"), "not_given")
expect("a result for another vehicle", finish("depot", "bus", "1", "done"), "no_such_command")
expect("a long result", finish("depot", "van", "1", "done", b"x" * 193), 400)
expect("an empty errand", relay("depot", "van", fetch=False), 400)
unoffered = lines("command", "status", "van", "--json")[2]["id"]
expect("a result before a fetch", relay("depot", "van", id=unoffered, outcome="done"), "no_such_command")
expect("a failure", finish("depot", "van", "1", "failed", b"jammed"), "3")

group.must("split", 0)
group.await_health()
group.kill(1, 3)
expect("a late copy", finish("depot", "van", "1", "done", b"other"), "3")
expect("a success", finish("depot", "van", "3", "done", b"ok"), "4")
expect(
    "the states", states("van"), [("failed", "jammed"), ("cancelled", ""), ("done", "ok"), ("offered", "")]
)
expect("the totals", group.must("command", "totals", "--key", "1").strip(), "1 failed")
expect("results in the feed", [it for it in feed("depot") if "result" in it], [])

group.start(1, 3)
group.must("enroll", "van", "--replace", "--gateway", "rival")
expect("after a move", [finish("depot", "van", "4", "done"), relay("rival", "van")], ["not_given", None])
expect("the new gateway's view of old results", [it for it in feed("rival") if "result" in it], [])
group.must("command", "release", "van")
expect("after a release", relay("rival", "van"), "4")
group.must("revoke", "bus")
expect("a revoked vehicle", relay("depot", "bus"), "vehicle_revoked")
verdict(bool(faults), "; ".join(faults) or "every answer was right")
