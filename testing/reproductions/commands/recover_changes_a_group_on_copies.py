"""A group is started on copies of its files, and the archive has later backups. The guide says that `recover`
refuses such a group, so `restore --disk` must then open it as it would have before.

With `control`, they are snapshots."""

import sys

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van"), group.enroll("car")
assert group.report("van", ["a"])
group.take_cold_copy(snapshot="control" in sys.argv)
group.must("revoke", "van")
group.with_archive().await_backups()
group.return_to_cold_copy()
wait_for("the advice", lambda: "`wrenfield restore --disk`" in str(group.status().get("advice")))
recovered = group.run_from(group.dir, "recover", timeout=60)
restored = group.restore()
if "--trust-earlier-backups" in restored.stderr:
    group.restore("--trust-earlier-backups")
print("acknowledged:", {it: group.report(it, ["b"]) for it in ("car", "van")})
group.show("afterwards")
verdict(
    "The group was not changed" not in recovered.stderr or bool(restored.returncode),
    f"`recover` ended with {recovered.returncode}, and then `restore` with {restored.returncode}",
)
