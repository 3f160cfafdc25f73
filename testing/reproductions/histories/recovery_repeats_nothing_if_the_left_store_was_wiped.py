"""Bug 1341. As in bug 880, two servers miss a move of the archive, and the other three are lost. But the old store has been
wiped, as the guide's step 5 says. The `archive set` that `status` gives pauses the archive, the note `left` then stops being
news, and the shards go on with no endings: a revoked van is served and erased reports are given out.

The stores are buckets that take 0.1 s to answer. With --pause they answer at once, and `archive pause` is run first.
With --control the old store is not wiped."""

import sys
import time

from group import need, noise, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, begin_unsafe_recovery, destroy, is_acknowledged, say, tracker
from stores_rig import Bucket, Fleet, until

group, old, new = Fleet().found(), Bucket(), Bucket()
group.commands = []
group.must("archive", "set", old.url)
vans = [f"stolen-{it}" for it in range(1, 6)]
for home, name in enumerate(vans, 1):
    group.enroll(name, f"s{home}")
    need(group.report(name, noise(3, 100)), "acks")
group.kill(4, 5)
group.must("archive", "pause")
new.objects.update(old.objects)
say(group, "archive", "set", new.url).check_returncode()
if not CONTROL:
    for name in [it for it in list(old.objects) if "/shard-" in it or "/backups/" in it]:
        del old.objects[name]
    group.must("declare-wiped", "--store", old.url)
for name in vans:
    group.must("revoke", name)
    group.must("erase", name, "--yes")

destroy(group, 1, 2, 3)
group.start(4, 5)
recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)
wait_for("repair", lambda: recovery.poll() is not None, 300)
is_advised = until(lambda: "had left this store" in " ".join(group.status().get("advice", [])), 60)
say(group, "status")
if "--pause" in sys.argv:
    group.must("archive", "pause")
    time.sleep(3)
else:
    old.hook = new.hook = lambda *_: time.sleep(0.1)
if is_advised:
    say(group, "archive", "set", new.url).check_returncode()
group.await_health()
given = [it for it in vans if group.query(it, "--skip-lost")[0]]
served = [it for it in vans if is_acknowledged(group, tracker(group, it), patience=5)]
verdict(
    given or served,
    f"erased reports are given out of {given or 'none'}, and of the revoked vans {served or 'none'} are served",
)
