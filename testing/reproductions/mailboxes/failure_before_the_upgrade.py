"""A vehicle says that a command failed: to 0.3.0, to this release before it is finalised, and afterwards. The first two
must save it as done, and 0.3.0 must be able to take the disks back. Until then a gateway's new calls are refused.
Afterwards its feed must lead through a shard that 0.3.0 closed."""

import json
import subprocess as sp

from group import BINARY, Group, verdict
from https import call
from previous_release import previous

group = Group([2, 2, 1], binary=previous(release="0.3.0")).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van")
group.must("enroll", "cab", "--gateway", "depot")
session = call(group, 1, "admin", "GET", "/v1/vehicles/cab")[1]["session"]


def fail():
    group.await_health()
    group.must("command", "send", "van", "--payload", "open")
    receive = "receive", "van", "--to", group.addresses(1)[0], "--exec", "echo jammed; exit 100"
    sp.run([BINARY, "--dir", group.dir, *receive], check=True, timeout=120)


def refusals():
    part = {"session": session, "next": 0, "hash": "0" * 32, "reports": ["aGk="], "made_ms": [2 * 10**12]}
    calls = (
        ("GET", "/v1/commands/feed"),
        ("POST", "/v1/commands/relay", {"vehicles": [{"session": session, "fetch": True}]}),
        ("POST", "/v1/batches", {"writer": 1, "parts": [part]}),
    )
    return [call(group, 1, "credentials/depot.gateway", *it)[1].get("refusal") for it in calls]


group.must("command", "send", "cab", "--payload", "wait")
group.must("split", int(session[:4], 16))
fail()
group.install(BINARY)
fail()
early = refusals()
group.install(previous(release="0.3.0"))
fail()
group.install(BINARY)
group.await_health()
group.must("upgrade", "--finalise")
fail()
states = [json.loads(it)["state"] for it in group.must("command", "status", "van", "--json").splitlines()]
fed = group.must("command", "feed", "--credentials", f"{group.dir}/credentials/depot.gateway")
verdict(
    states != ["done"] * 3 + ["failed"] or early != ["NotFinalised"] * 3 or session not in fed,
    f"{states}, after {early}; the gateway's feed is {fed}",
)
