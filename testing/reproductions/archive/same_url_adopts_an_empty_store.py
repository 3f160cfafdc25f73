"""`archive set` with the present URL neither checks nor asks, even if the store behind it is another one,
with no mark.

The archive is paused for a move that keeps its address, as when a mount or a DNS name is pointed at new
hardware. The copy has gone to the wrong place, so the new store is empty. With `control` it has another
address, and the command asks."""

import sys

from group import is_refused, noise, verdict
from stores_rig import Bucket, Fleet

store, group = Bucket(), Fleet().found()
group.must("archive", "set", store.url, "--after", "1s")
group.enroll("van")
assert group.report("van", noise(10))
group.await_archived()
group.must("archive", "pause")
if "control" in sys.argv:
    store = Bucket()
store.objects.clear()
done = group.run("archive", "set", store.url)
print("archive set:", done.returncode, done.stdout.strip(), done.stderr.strip())
verdict(
    not is_refused(done, "would strand history"),
    f"`archive set` {'refused' if done.returncode else 'accepted, unasked,'} a store that has none of the archive",
)
