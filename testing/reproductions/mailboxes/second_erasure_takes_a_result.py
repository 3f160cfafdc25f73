"""Bug 1303. A van is erased, and then gives a result but no report. A second `erase` must destroy that result."""

from group import need, verdict
from sources_rig import Group, say

group = Group([1] * 5).found()
group.enroll("van")
need(group.report("van", ["first"], patience=60), "an ack")
group.must("credential", "issue", "sender", "dispatch")
group.must("erase", "van", "--yes")
group.must("command", "send", "van", "--payload", "where?")
group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat >/dev/null; printf SECRET")
has_result = lambda: any(
    it in group.must("command", "status", "van", "--json") for it in ("SECRET", "U0VDUkVU")
)
need(has_result(), "a result")

say(group, "erase", "van", "--yes").check_returncode()
verdict(has_result(), f"after the second erasure the result is there: {has_result()}")
