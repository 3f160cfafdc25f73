"""Two groups share a bucket. Ours may list the top level and its own folder, but not its neighbour's. No purge then ends.
With --control the neighbour's folder may be listed."""

from erasure_rig import secrets, send
from group import verdict
from sources_rig import CONTROL, say
from stores_rig import Bucket, Fleet

bucket, other = Bucket(), "group-00000000000000aa/"
bucket.objects[other + "mark"] = b""
denied = 403, b"<Error><Code>AccessDenied</Code></Error>"
bucket.hook = lambda method, key, _: denied if key.startswith(other) and not CONTROL else None
group = Fleet().found()
group.must("archive", "set", bucket.url, "--after", "1s")
group.enroll("van")
sent = send(group, "van", secrets(5))
group.await_archived()
done = say(group, "erase", "van", "--now", "--yes", timeout=100)
say(group, "status")
left = sum(any(it[:32] in body for body in list(bucket.objects.values())) for it in sent)
verdict(done.returncode, f"erase --now exits {done.returncode}; the bucket has {left} of 5")
