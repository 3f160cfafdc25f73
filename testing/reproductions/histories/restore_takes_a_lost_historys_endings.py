"""While servers 4 and 5 are down, one van is revoked and another erased. The other three are lost, and an unsafe recovery finds no
backup with those endings. The erased van reports again, under the same numbers. A restore is then given a source that has the endings.
It must keep them (bug 1643), and the later reports too (1640).

That source is the `store` that the recovery forgot, or that beside a `second-store`, or the lost servers' `disks`.
`split`: the vans' shard splits after the recovery."""

import sys

from group import need, verdict
from sources_rig import is_acknowledged, tracker
from survivors_rig import Survivors

group, has_disks = Survivors(), "disks" in sys.argv
group.enroll("stolen")
group.stop_the_survivors()
if not has_disks:
    group.archive_from_another_folder()
need(group.report("van", [f"private{n}" for n in range(20)], patience=90), "acks")
group.must("revoke", "stolen")
group.must("erase", "van", "--yes")
group.lose_the_others()
group.recover_unsafely(None)
if "split" in sys.argv:
    group.must("split", 0)
need(group.report("van", later := [f"later{n}" for n in range(10)], patience=90), "later acks")
options = ["--trust-removed-disks"]
if "second-store" in sys.argv:
    options += ["--from", group.lake, "--from", second := f"{group.root}/second"]
    group.lake = second
    group.with_archive().await_archived()
group.restore_and_tidy(*options, disks=[group.data(it) for it in range(1 if has_disks else 4, 9)])
is_served, left = is_acknowledged(group, tracker(group, "stolen")), group.query("van", "--skip-lost")
verdict(is_served or left != (later, 0), f"the revoked van is served: {is_served}; the erased one has {left}")
