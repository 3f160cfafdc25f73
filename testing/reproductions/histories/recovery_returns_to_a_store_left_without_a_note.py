"""Bug 1345. The archive moves while its old store is away, so the note `left` goes in the authority's folder (bug 886). Two
servers miss the move, and the other three are then lost. `unsafe-recover` runs beside that very note, but never reads it. The
group goes back to the old store, says `healthy`, and serves a revoked van.

`recover` (1464): a plain `recover 1 2 3` comes first. `off` (1520): the archive was turned off in between, so no store names the new
one. `first`: the group had no store before.
`second` (1650): a move that was noted came first, and `unsafe-recover` is run where the folder's note is not. With --control, the old store is there during the move."""

import glob
import os
import sys

from group import verdict
from restore_rig import wait_for
from sources_rig import CONTROL, is_acknowledged, say, tracker
from stores_rig import Bucket
from survivors_rig import LOST, Survivors

group, old, new = Survivors(), Bucket(), Bucket()
if "first" not in sys.argv:
    group.must("archive", "set", old.url)
    wait_for("the first backups", lambda: len({it.split("/")[2] for it in old.names("/backups/")}) == 5)
group.stop_the_survivors()
if "second" in sys.argv:
    group.must("archive", "pause")
    (between := Bucket()).objects.update(old.objects)
    group.must("archive", "set", (old := between).url)
if "off" in sys.argv and not CONTROL:
    group.must("archive", "off")
elif "first" not in sys.argv:
    group.must("archive", "pause")
    new.objects.update(old.objects)
if not CONTROL:
    old.hook = lambda *_: (503, b"")
say(group, "archive", "set", new.url).check_returncode()
old.hook = lambda *_: None
group.must("revoke", "van")
group.must("erase", "van", "--yes")
group.lose_the_others()
if "recover" in sys.argv:
    say(group, "recover", *LOST, "--yes")
if "second" in sys.argv:
    os.rename(notes := glob.glob(f"{group.dir}/authority/left-*")[0], hidden := f"{group.root}/hidden")
    begun = group.begin_recovery()
    os.rename(hidden, notes)
    group.finish_recovery(*begun, new.url)
else:
    group.recover_unsafely(new.url)
is_back = new.url not in group.must("archive")
erased = group.query("van", "--skip-lost")[0]
is_served = is_acknowledged(group, tracker(group, "van"))
verdict(
    is_back or erased or is_served,
    f"the group {'has forgotten' if is_back else 'uses'} the new store, gives {len(erased)} erased reports, and "
    f"{'serves' if is_served else 'refuses'} the revoked van",
)
