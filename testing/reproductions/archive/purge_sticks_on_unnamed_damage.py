"""One flipped bit in an old object stops its shard's purge, and every later segment's, and cannot be given
up.

The purge finds the damage but does not record it, so the object is not put last, `status` does not list it
as damaged, and `unsafe-recover --history` knows of nothing. With `control`, a query happens to read the
same bytes, which does record it."""

import sys
import time

from group import noise, verdict
from stores_rig import Bucket, Fleet

store, group = Bucket(), Fleet().found()
group.must("archive", "set", store.url, "--after", "1s")
group.enroll("old"), group.enroll("private")
old = noise(200)
assert group.report("old", old)
group.await_archived()
first = max(store.names("/shard-0/"), key=lambda it: len(store.objects[it]))
secret = noise(20)
assert group.report("private", secret)
group.await_archived()
group.must("archive", "set", store.url, "--after", "1day")
time.sleep(8)

body = bytearray(store.objects[first])
body[len(body) // 2] ^= 1
store.objects[first] = bytes(body)
if "control" in sys.argv:
    print("query:", group.query("old")[1])
before = set(store.names("/shard-0/"))
done = group.run("erase", "private", "--now", "--yes", timeout=40)
status = group.show(f"erase --now: {done.returncode}")
print("damaged:", status["archive"]["damaged"], "rewritten:", sorted(set(store.names("/shard-0/")) - before))
given_up = group.run("unsafe-recover", "--history", "--yes")
print("unsafe-recover --history:", given_up.returncode, given_up.stderr.strip())
done = group.run("erase", "private", "--now", "--yes", timeout=40)
verdict(
    done.returncode != 0,
    f"status lists {len(status['archive']['damaged'])} damaged objects, `unsafe-recover --history` exits "
    f"{given_up.returncode}, and the purge {'has not ended' if done.returncode else 'has ended'}",
)
