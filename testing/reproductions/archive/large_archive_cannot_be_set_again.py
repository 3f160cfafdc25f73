"""Once an archive has many objects, `archive set` always times out, so it cannot be resumed after `archive
pause`, moved, or named again after `recover`. The last leaves all archived history unreadable.

Each server lists every folder of its shards, page after page, within one call of 8 s. Here each of five
shards has 18,000 more names, which is 20 months at 3,650 segments a year, or weeks with `--after 5m`. The
store takes 100 ms for a page of 1,000. The names stand in for old objects: servers ignore them, and only
their number matters. With `control` there are 2,000 for each shard."""

import sys
import time
import urllib.parse

from group import noise, verdict
from stores_rig import Bucket, Fleet

names = 2_000 if "control" in sys.argv else 18_000
store, group = Bucket(), Fleet().found()
group.enroll("van")
group.must("archive", "set", store.url, "--after", "1s")
sent = noise(20)
assert group.report("van", sent)
group.await_archived()
group.must("archive", "set", store.url, "--after", "1day")

plain = store.serve


def serve(request, sent):
    """Puts pages of the other names before each shard's real objects."""
    query = dict(urllib.parse.parse_qsl(urllib.parse.urlparse(request.path).query))
    prefix, after = query.get("prefix", ""), query.get("continuation-token") or query.get("start-after", "")
    first = (
        int(after[len(prefix) + 2 :]) + 1
        if after.startswith(f"{prefix}0-")
        else names
        if after > prefix
        else 0
    )
    if "/shard-" not in prefix or first >= names:
        return plain(request, sent)
    time.sleep(0.1)
    page = [f"{prefix}0-{n:06}" for n in range(first, min(first + 1000, names))]
    row = "<Contents><Key>{}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
    body = "".join(map(row.format, page)) + f"<NextContinuationToken>{page[-1]}</NextContinuationToken>"
    return 200, f"<ListBucketResult>{body}</ListBucketResult>".encode(), {}


store.serve = serve
group.await_health()
assert group.query("van") == (sent, 0)


def set_again(label):
    for _ in range(2):
        done = group.run("archive", "set", store.url, "--yes", timeout=600)
        print(
            f"[{label}] archive set: {done.returncode} {done.stdout.strip()} {done.stderr.strip()}",
            flush=True,
        )
        if done.returncode == 0:
            return True
        time.sleep(5)


group.must("archive", "pause")
is_resumed = set_again("after pause")
group.must("recover", "--yes")
is_named = set_again("after recover")
reports, error = group.query("van")
print("query:", len(reports), "reports", error or "")
group.show("at the end")
verdict(
    not (is_resumed and is_named and reports == sent),
    f"resumed: {bool(is_resumed)}; named again after recover: {bool(is_named)}; a query gives {len(reports)} of {len(sent)} reports",
)
