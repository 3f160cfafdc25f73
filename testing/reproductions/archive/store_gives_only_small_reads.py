"""A store gives the start of each object, which is all that a sample reads, and fails any larger read. So
queries fail, and `status` must name the object until the store gives it again."""

import re

from group import noise, verdict
from stores_rig import Bucket, Fleet, until

store, group = Bucket(), Fleet().found().unmetered()
group.enroll("van")
sent = noise(1000)
assert group.report("van", sent)
group.must("archive", "set", store.url, "--after", "1s")
group.await_archived()
group.await_health()


def refuse_large_reads(_method, _key, request):
    span = re.match(r"bytes=(\d+)-(\d+)", request.headers.get("Range", ""))
    return (403, b"") if span and int(span[2]) - int(span[1]) > 100_000 else None


store.hook = refuse_large_reads
assert group.query("van")[1], "the query was answered"
named = until(lambda: group.status().get("archive", {}).get("refused"), 30)
condition = group.show("while it refuses").get("condition")
store.hook = lambda *_: None
group.await_health()
verdict(
    not named or condition == "healthy" or group.query("van")[0] != sent,
    f"while queries failed, status was {condition} and named {named}",
)
