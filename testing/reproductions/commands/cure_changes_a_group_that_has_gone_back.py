"""A group is started on copies of its files, or with `snapshots` on those, and the archive has later backups. A
command that begins a cure could not end there. Unless the operator agrees it must change nothing, so that
`restore --disk` opens the group as it would have before.

With `recover`, it begins with that command."""

import sys

from group import verdict
from restore_rig import Fleet, wait_for

on_snapshots = "snapshots" in sys.argv
group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
assert group.report("van", ["a"], patience=60)
group.take_cold_copy(snapshot=on_snapshots)
group.must("revoke", "van")
group.with_archive().await_backups()
group.return_to_cold_copy()
sign = "later backups" if on_snapshots else "`wrenfield restore --disk`"
wait_for("the advice", lambda: sign in str(group.status().get("advice")))
cures = [["rekey", "--fresh"], ["recover", "--archive", group.lake], ["recover", "--forget-archive"]]
for cure in cures[1:] if "recover" in sys.argv else cures:
    done = group.run_from(group.dir, *cure, timeout=60)
    if "nothing was changed" not in done.stderr:
        break
restored = group.restore()
verdict(
    "nothing was changed" not in done.stderr or bool(restored.returncode),
    f"`{' '.join(cure[:2])}` ended with {done.returncode}, and then `restore` with {restored.returncode}",
)
