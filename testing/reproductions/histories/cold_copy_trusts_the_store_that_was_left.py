"""After a move to another store, `restore --in-place` from an earlier cold copy takes revocations and
erasures from the store that was left, whose backups end at the move. Both guides are followed to the
letter. With `control` there is no move."""

import sys
import time

from group import noise, verdict
from stores_rig import Bucket, Fleet

old, new, group = Bucket(), Bucket(), Fleet().found()
group.must("archive", "set", old.url, "--after", "1s")
for name in "stolen", "private":
    group.enroll(name)
    assert group.report(name, noise(10))
group.await_archived()
group.take_cold_copy()

if "control" not in sys.argv:
    group.must("archive", "pause")
    new.objects.update(old.objects)
    group.must("archive", "set", new.url)
group.must("revoke", "stolen")
group.must("erase", "private", "--now", "--yes")
time.sleep(8)
group.await_health()
assert not group.report("stolen", ["refused"], patience=3)

group.return_to_cold_copy()
done = group.run("restore", "--in-place", "--yes")
print("restore --in-place:", done.returncode, done.stderr, done.stdout)
if done.returncode:
    verdict(False, "the restore was refused; check that its reason, above, is this very danger")
time.sleep(10)
group.show("restored")
gets_in, erased = group.report("stolen", ["forged"], patience=10), len(group.query("private")[0])
verdict(
    gets_in or erased > 0,
    f"the revoked vehicle gets in: {gets_in}; a query gives {erased} of the 10 reports that were erased",
)
