"""A group goes back to copies of its files, and two of its five servers have started so far. `rekey --fresh` cannot
end there. Unless the operator agrees it must change nothing, so that `restore --disk` works once all are up.

control: all five have started."""

import sys

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
assert group.report("van", ["a"], patience=60)
group.take_cold_copy()
group.must("revoke", "van")
group.with_archive().await_backups()
late = [] if "control" in sys.argv else [3, 4, 5]
start = group.start
group.start = lambda *servers: start(*(it for it in servers if it not in late))
group.return_to_cold_copy()
group.show("before")
done = group.run_from(group.dir, "rekey", "--fresh", timeout=60)
group.start = start
start(*late)
wait_for("the advice", lambda: "`wrenfield restore --disk`" in str(group.status().get("advice")))
restored = group.restore()
verdict(
    bool(restored.returncode),
    f"`rekey --fresh` ended with {done.returncode}, and then `restore` with {restored.returncode}",
)
