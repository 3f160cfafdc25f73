"""A van's first 5 reports are erased. It saves 20 more, and its shard loses all five replicas and is given up.
A query must be refused as lost, and never say that the van has no reports. With `control` nothing is erased."""

import sys
import time

from erasure_rig import query, secrets, send, told
from group import verdict
from https import call
from restore_rig import Fleet

group = Fleet([1] * 10).found().with_archive()
session = group.enroll("van", "s1")
send(group, "van", secrets(5))
if "control" not in sys.argv:
    group.must("erase", "van", "--yes")
group.await_archived()
group.with_archive("1day")
time.sleep(8)
send(group, "van", secrets(20))
group.power_off(*(lost := group.holders(0)))
group.must("unsafe-recover", *lost, "--yes", timeout=200)
print(group.run("query", "van", "--format", "json").stderr)
print(str(call(group, 6, "admin", "GET", f"/v1/sessions/{session}/reports"))[-200:])
answer = query(group, "van")
verdict("abandoned" not in told(answer), f"20 reports were acknowledged, and a query gives: {told(answer)}")
