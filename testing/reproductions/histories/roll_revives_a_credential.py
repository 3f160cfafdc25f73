"""Bugs 1347 and 1465. A reader is revoked while servers 4 and 5 are down, and the backups have that. The other three are lost, and
the root is replaced before the backups have been read. The shards pass over the earlier root's record, so the reader is served again.

`recover`: `recover 1 2 3` comes first, so the roll needs no --without. `emptied`: nor does it if they answer from empty disks.
`moved`: 4 and 5 have also missed two moves of the archive. `unnoted`: the first store was away, so only the folder has its note.
With --control, the root is replaced after the recovery has ended."""

import subprocess as sp
import sys

from group import copy_live_store, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, destroy, mount, say, unmount
from survivors_rig import LOST, SURVIVORS, Survivors

group = Survivors().with_archive("1day")
first = group.lake
group.must("credential", "issue", "reader", "leaver", "--out", reader := f"{group.root}/leaver")
wait_for("backups", lambda: len(group.backups()) == 5)
group.stop_the_survivors()
for name in ("second", "third") if "moved" in sys.argv else ():
    group.must("archive", "pause")
    group.lake = copy_live_store(group.lake, f"{group.root}/{name}")
    if is_away := "unnoted" in sys.argv and name == "second":
        unmount(first)
    group.must("archive", "set", group.lake, "--yes")
    if is_away:
        mount(first)
group.revoke_from_another_machine("leaver")
group.lose_the_others()

roll, without = ("root", "roll", f"{group.dir}/successor/root-1.key", "--yes"), ()
if "recover" in sys.argv:
    say(group, "recover", *LOST, "--yes")
elif "emptied" in sys.argv:
    group.start_and_await(*LOST)
else:
    without = "--without", "1,2,3"
if not CONTROL:
    # It cannot end before the shards have leaders.
    group.commands.append(rolling := sp.Popen(group.command(*roll, *without)))
    has_rolled = lambda it: group.directory_at(it).get("signed", {}).get("rollovers")
    wait_for("the roll", lambda: all(map(has_rolled, SURVIVORS)), 180)
    rolling.kill()
if "emptied" in sys.argv:
    destroy(group, *LOST)
group.recover_unsafely(group.lake)
say(group, *roll).check_returncode()
group.await_health()
say(group, "credential", "list")
done = say(group, "query", "van", "--credentials", reader)
verdict(done.returncode == 0, f"the revoked reader's query exits {done.returncode}")
