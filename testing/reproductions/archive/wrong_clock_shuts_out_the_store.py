"""The bucket refuses a request that was signed over 15 minutes from its own time, as S3 and MinIO do. After a blackout every
server's clock is 20 minutes slow. Reports must be acknowledged, and those in the archive must be read."""

import calendar
import time

from group import need, verdict
from stores_rig import Bucket, Fleet, until

refused = []


def check_date(_method, key, request):
    signed = calendar.timegm(time.strptime(request.headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
    if abs(signed - time.time()) > 900:
        refused.append(key)
        return 403, b"<Error><Code>RequestTimeTooSkewed</Code></Error>"


bucket = Bucket()
bucket.hook = check_date
group = Fleet([2, 2, 1], shim=True).found()
group.enroll("van")
group.must("archive", "set", bucket.url, "--after", "1s", "--yes")
need(group.report("van", ["one", "two"]), "no ack")
until(bucket.names, 60, "an object")
group.await_archived()

servers = list(group.servers)
group.power_off(*servers)
group.dial("clock", -1200, *servers)
group.start(*servers)
is_acknowledged = group.report("van", ["three"], patience=90)
is_read = is_acknowledged and until(lambda: group.count_reports("van", 1) == 3, 60)
need(refused, "no request had a wrong date")
verdict(not is_read, f"a report was acknowledged: {is_acknowledged}; all three were read: {is_read}")
