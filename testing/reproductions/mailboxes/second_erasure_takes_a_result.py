"""Bug 1303. A van is erased, and then gives a result but no report. A second `erase` must destroy that result.
A call that has no date for commands looks like a repeat of the first, so it must not succeed while the result stays."""

from group import need, verdict, wait_for
from https import call
from sources_rig import Group, say

group = Group([1] * 5).found()
session = group.enroll("van")
need(group.report("van", ["first"], patience=60), "an ack")
group.must("credential", "issue", "sender", "dispatch")
group.must("erase", "van", "--yes")
group.must("command", "send", "van", "--payload", "where?")
group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat >/dev/null; printf SECRET")
has_result = lambda: any(
    it in group.must("command", "status", "van", "--json") for it in ("SECRET", "U0VDUkVU")
)
need(has_result(), "a result")

answers = []


def has_ended():
    answers.append(
        call(group, 1, "admin", "POST", f"/v1/sessions/{session}/erase", {"below": 1, "all": True})
    )
    code, body = answers[-1]
    return code == 409 or (code == 200 and not body["waiting_for"])


wait_for("the call with no date", has_ended)
if answers[-1][0] != 409 or "commands_before_ms" not in answers[-1][1]["error"] or not has_result():
    verdict(True, f"the call with no date gets {answers[-1]}, and the result is there: {has_result()}")

say(group, "erase", "van", "--yes").check_returncode()
verdict(has_result(), f"after the second erasure the result is there: {has_result()}")
