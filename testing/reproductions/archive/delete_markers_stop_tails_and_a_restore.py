"""A bucket is slow to pass over the delete markers in `tails/0/`, and in all of `backups/`: a listing that must takes 32 s,
as two million make MinIO. Tails must go on without waiting for such listings, and the table's keeper and a restore must work."""

import re
import time
import urllib.parse

from erasure_rig import count_in, query, secrets, send
from group import need, verdict, wait_for
from stores_rig import Bucket, Fleet, Restored, until
from tails_rig import await_tails, with_quick_tails


class AgedBucket(Bucket):
    """Its markers are of tails from before `aged_at`. `slow` counts the listings that have had to pass over those."""

    aged_at, slow = None, 0

    def serve(self, request, sent):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlparse(request.path).query))
        prefix = query.get("prefix", "")
        if "delimiter" in query:
            inner = {it[len(prefix) :] for it in list(self.objects) if it.startswith(prefix)}
            folders = sorted({prefix + it.split("/")[0] for it in inner if "/" in it})
            rows = "".join(f"<CommonPrefixes><Prefix>{it}/</Prefix></CommonPrefixes>" for it in folders)
            return 200, f"<ListBucketResult>{rows}</ListBucketResult>".encode(), {}
        if self.aged_at and prefix.startswith(f"group-{group.id}/"):
            passes_tails = (
                prefix.endswith("/tails/0/") and query.get("start-after", "") < prefix + self.aged_at
            )
            self.slow += passes_tails
            if passes_tails or prefix.endswith("/backups/"):
                time.sleep(32)
        return super().serve(request, sent)


bucket, group = AgedBucket(), with_quick_tails(Fleet()).found()
group.enroll("van")
began = str(int(time.time() * 1000) - 60_000)
reports = send(group, "van", secrets(5))
group.must("archive", "set", bucket.url, "--after", "1s")
group.await_archived()
group.must("archive", "set", bucket.url, "--after", "1day")
wait_for("the first tails to go", lambda: not bucket.names("/tails/0/"))
bucket.aged_at = began

tails = lambda: b"".join(bucket.objects.get(it, b"") for it in bucket.names(".tail"))
for _ in range(8):
    reports += send(group, "van", last := secrets(1))
    if not until(lambda: count_in(tails(), last), 90):
        verdict(True, "no tail is sent")
listings = bucket.slow
await_tails(group)
keeper = group.run("table", bucket.url, "--once", timeout=200)
group.kill(*group.servers)
restored = Restored(group, bucket.url)
print(restored.said.stdout, restored.said.stderr, keeper.stderr)
if keeper.returncode or restored.said.returncode:
    verdict(True, f"the keeper exits {keeper.returncode}, and the restore {restored.said.returncode}")
need(not re.search("NOT be written", restored.said.stdout), "what was left behind could not be read")
found = query(restored.found(), "van")
verdict(
    found != reports or listings >= 8,
    f"8 tails took {listings} slow listings, and the restore has {len(found)} of {len(reports)} reports",
)
