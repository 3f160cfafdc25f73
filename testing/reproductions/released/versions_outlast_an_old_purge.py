"""0.1.0 purges a van from a bucket with versioning. The group is upgraded, and `erase --now` is repeated with a key that
may delete versions. It must not exit 0 while any has the reports. With --control, 0.1.0 makes no purge."""

import io
import os
import sys

import pyarrow.parquet as pq

from group import Group, need, verdict
from previous_release import previous
from stores_rig import until
from versioned_bucket import VersionedBucket


def with_reports(objects):
    return [
        key
        for key, body in list(objects.items())
        if key.endswith(".parquet")
        and body[:4] == b"PAR1"
        and b"secret-7" in pq.read_table(io.BytesIO(body))["payload"].to_pylist()
    ]


group, bucket = Group([2, 2, 1], binary=previous()).found(), VersionedBucket()
bucket.denied = {"DELETE"}
group.must("archive", "set", bucket.url, "--after", "1s")
for name, reports in ("van", [f"secret-{n}" for n in range(20)]), ("other", ["x"]):
    group.must("enroll", name)
    need(group.send(name, reports, via=1, patience=60), "no ack came")
group.must("compact")
until(lambda: with_reports(bucket.objects), 120, "archiving")
group.must("revoke", "van")
if "--control" not in sys.argv:
    group.must("erase", "van", "--yes", "--now", timeout=240)

group.migrate()
group.await_health()

os.environ["AWS_ACCESS_KEY_ID"] = "operator"
print(done := group.run("erase", "van", "--yes", "--now", timeout=240))
left = with_reports(bucket.objects) + with_reports(bucket.earlier)
verdict(
    not done.returncode and left, f"`erase --now` exits {done.returncode}, and these have the reports: {left}"
)
