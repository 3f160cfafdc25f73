"""Bug 1303. A van is erased, and then gives a result but no report. 0.2.0's `erase` must not exit 0 while that result stays."""

from group import BINARY, is_refused, need, verdict
from previous_release import previous
from sources_rig import Group, say

old = previous(release="0.2.0")
group = Group([1] * 5, binary=old).found()
group.enroll("van")
need(group.report("van", ["first"], patience=60), "an ack")
old_folder = group.copy_folder("old-machine")
group.binary = BINARY
group.install(BINARY)
group.await_health()
group.must("upgrade", "--finalise")
group.must("credential", "issue", "sender", "dispatch")
group.must("erase", "van", "--yes")
group.must("command", "send", "van", "--payload", "where?")
group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat >/dev/null; printf SECRET")
has_result = lambda: any(
    it in group.must("command", "status", "van", "--json") for it in ("SECRET", "U0VDUkVU")
)
need(has_result(), "a result")

group.binary = old
done = group.run_from(old_folder, "erase", "van", "--yes")
group.binary = BINARY
if not is_refused(done, "this release's `wrenfield erase`"):
    verdict(has_result(), f"0.2.0's `erase` exits 0, and the result is there: {has_result()}")
say(group, "erase", "van", "--yes").check_returncode()
verdict(has_result(), f"0.2.0's `erase` is refused. After its advice the result is there: {has_result()}")
