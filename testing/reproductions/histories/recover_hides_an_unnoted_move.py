"""Rest of 1345. As in its case, but a plain `recover 1 2 3` comes before `unsafe-recover`. With --control it does not."""

import re
import shlex
import time

from group import need, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, Group, begin_unsafe_recovery, destroy, is_acknowledged, say, tracker
from stores_rig import Bucket

group, old, new = Group([1] * 5).found(), Bucket(), Bucket()
group.must("archive", "set", old.url)
group.enroll("stolen")
need(group.report("stolen", ["first"]), "an ack")
wait_for("the first backups", lambda: len({it.split("/")[2] for it in old.names("/backups/")}) == 5)
group.kill(4, 5)
group.must("archive", "pause")
new.objects.update(old.objects)
old.hook = lambda *_: (503, b"")
say(group, "archive", "set", new.url).check_returncode()
old.hook = lambda *_: None
group.must("revoke", "stolen")
group.must("erase", "stolen", "--yes")
destroy(group, 1, 2, 3)
group.start(4, 5)
if not CONTROL:
    time.sleep(5)
    say(group, "recover", 1, 2, 3, "--yes", timeout=40)
refusal = group.run("unsafe-recover", 1, 2, 3, input="").stderr
print(refusal)
if advice := re.search(r"First run `wrenfield (.*?)`", refusal):
    say(group, *shlex.split(advice[1]), "--yes", timeout=120)
recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)
wait_for("repair", lambda: recovery.poll() is not None, 300)
print(open(log).read())
if "paused until" in " ".join(group.status().get("advice", [])):
    group.must("archive", "set", new.url)
group.await_health()
is_back = old.url in group.must("archive")
erased = group.query("stolen", "--skip-lost")[0]
is_served = is_acknowledged(group, tracker(group, "stolen"))
verdict(
    is_back or erased or is_served,
    f"the group uses the {'old' if is_back else 'new'} store, gives {len(erased)} erased reports, and "
    f"{'serves' if is_served else 'refuses'} the revoked van",
)
