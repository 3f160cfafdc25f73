"""While servers 4 and 5 are down, a store is set, and 20 reports are archived there. The other three are lost, an unsafe recovery
forgets that store, and a second is set. A restore that is given both stores must keep those reports.

`busy`: the recovered group has saved a report, so the restore must say that it leaves them out. `no-disks`: it has only the stores.
`emptied`: the first store has lost its objects, which must cost no report that the second has."""

import glob
import os
import sys

from group import need, pieces_in, verdict
from restore_rig import wait_for
from survivors_rig import Survivors


def archive():
    group.with_archive("1s")
    find = lambda: glob.glob(f"{group.lake}/group-*/shard-0/*.parquet")
    wait_for("objects", find)
    wait_for("archiving", lambda: not any(pieces_in(f"{group.data(it)}/shards/*") for it in group.servers))
    group.await_backups()
    return find()


group, is_busy = Survivors(), "busy" in sys.argv
group.stop_the_survivors()
need(group.report("van", lost := [f"lost{n}" for n in range(20)], patience=90), "acks")
# The folder that sets a store notes it, and would keep the recovery from forgetting it.
own, group.dir = group.dir, group.copy_folder("other")
objects = archive()
group.dir = own
group.lose_the_others()
group.recover_unsafely(None)
if is_busy:
    need(group.report("van", ["later"], patience=90), "an ack")
first, group.lake = group.lake, f"{group.root}/second"
archive()
if "emptied" in sys.argv:
    lost = []
    for it in objects:
        os.remove(it)
    # A group that lacks history never becomes healthy.
    group.await_health = lambda: wait_for("a leader", lambda: not group.query("van", "--skip-lost")[1])
disks = [] if "no-disks" in sys.argv else [group.data(it) for it in range(4, 9)]
done = group.must_restore(
    "--plan", f"{group.root}/plan.toml", "--from", first, "--from", group.lake, disks=disks
)
is_named, left = "two histories" in done.stdout + done.stderr, group.query("van", "--skip-lost")
verdict(
    is_named != is_busy or left != (["private", *(["later"] if is_busy else lost)], 0),
    f"another history is named: {is_named}; the van has {left}",
)
