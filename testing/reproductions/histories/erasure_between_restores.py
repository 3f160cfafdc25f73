"""An erasure is repeated in a copy whose history gave its numbers to other reports.

With `too-low`, the group goes back from 50 reports to 10, the van is erased, and the group goes to the copy that
has 50. All of those must be erased.

With `too-high`, the van is erased at 50, the group goes back to 10, and the van saves 30 more. The group goes to a
copy that has the 50, and then to one that has the 30. None of the 30 may be erased. With `written`, the last restore is
today's. That keeps to the history which the store had last, so it must write the 30 to a file.

With `split`, the shard splits between the first two copies."""

import glob
import sys

from erasure_rig import await_backups, lake_of, query, restored, secrets, send, take_cold_copy, told, until
from group import verdict
from history_rig import enroll, new_group
from left_behind import payloads_named_by
from previous_release import restores_in_place

restores_in_place(times=2 if "written" in sys.argv else 3 if "too-high" in sys.argv else 1)

group = new_group()
enroll(group, "van")
lake = lake_of(group, "8s")
send(group, "van", secrets(10))
take_cold_copy(group, "10")
if "split" in sys.argv:
    group.must("split", 0)
    backed_up = lambda: {
        it.split("/")[-2] for it in glob.glob(f"{lake}/group-*/backups/*/*") if "#" not in it
    }
    until(lambda: {"10000", "20000"} <= backed_up(), 90, "the children's backups")
send(group, "van", secrets(40))
take_cold_copy(group, "50")

if "too-low" in sys.argv:
    restored(group, "10")
group.must("erase", "van", "--yes")
await_backups(lake)
expected = []
if "too-high" in sys.argv:
    restored(group, "10")
    expected = send(group, "van", secrets(30))
    take_cold_copy(group, "30")
done = restored(group, "50")
if "too-high" in sys.argv:
    await_backups(lake)
    done = restored(group, "30")
group.await_health()
answer, written = query(group, "van"), payloads_named_by(done, group.dir)
verdict(
    (answer, written) != (([], expected) if "written" in sys.argv else (expected, [])),
    f"{len(expected)} reports should be left. A query gives {told(answer)}, and a file has {told(written)}",
)
