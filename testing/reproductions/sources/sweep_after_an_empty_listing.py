"""The table's keeper holds some objects, which then expire. While one sweep reads the backup and the hold, the store
looks empty, as one that is briefly misrouted does. The sweep must delete none of them.

Control: no listing is empty."""

import sys
import time

from group import noise, verdict
from sources_rig import CONTROL, Group
from stores_rig import Bucket, until
from stores_rig import Fleet as WithBuckets

bucket, group = Bucket(), Group([1] * 5).found()
group.must("archive", "set", bucket.url, "--after", "1s")
group.enroll("van")
group.report("van", noise(50, 100)) or sys.exit("set-up failed: no ack")
WithBuckets.await_archived(group)
time.sleep(3)
group.must("table", bucket.url, "--once")
held = bucket.objects[f"group-{group.id}/holds/0/objects"].decode().split()
held or sys.exit("set-up failed: the table holds nothing")
group.must("retain", "1s", "--yes")
until(lambda: group.query("van")[0] == [], 60, "the reports to expire")

to_hide = [None]


def look_empty_once(method, key, _):
    """A sweep lists `generations/` just before it reads the backup."""
    if method == "LIST" and key.rstrip("/").endswith("/0"):
        if "generations" in key and to_hide[0] is None:
            to_hide[0] = True
        elif to_hide[0] and ("/backups/" in key or "/holds/" in key):
            to_hide[0] = "/holds/" not in key
            return 200, b"<ListBucketResult></ListBucketResult>"
    if to_hide[0] and key.endswith(".wrenfield-archive"):
        return 404, b""


if not CONTROL:
    bucket.hook = look_empty_once
    until(lambda: to_hide[0] is not None, 60, "a sweep")
    time.sleep(0.3)
    bucket.hook = lambda *_: None
time.sleep(20)
gone = [it for it in held if not bucket.names(f"/shard-0/{it}")]
verdict(gone, f"{len(gone)} of {len(held)} objects that the table holds have been deleted")
