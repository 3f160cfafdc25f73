"""A van is purged, and the group goes back to a cold copy that lists the objects which the purge has replaced. Reads
of those fail until the shard has made them again, so `status` must not say meanwhile that history can be read."""

from erasure_rig import query, secrets, send, until
from group import verdict
from history_rig import enroll
from previous_release import restores_in_place
from stores_rig import Bucket, Fleet

restores_in_place()

store, group = Bucket(), Fleet().found()
group.must("archive", "set", store.url, "--after", "1s")
part = enroll(group, "van")
other = next(name for name in (f"other{n}" for n in range(99)) if enroll(group, name) == part)
kept = send(group, other, secrets(5))
group.await_archived()
send(group, "van", secrets(5))
kept += send(group, other, secrets(20))
group.await_archived()
group.take_cold_copy()
until(lambda: group.run("erase", "van", "--now", "--yes", timeout=60).returncode == 0, 120, "the purge")
group.return_to_cold_copy()

# The mending cannot end until `status` has spoken of it, or has called history readable. Only the oldest
# segment may be made again, since every other sample is of that.
store.hook = lambda method, key, _: (
    (403, b"") if method == "POST" and key.endswith(".parquet") and "/0000000000-" not in key else None
)
group.must("restore", "--in-place", "--yes")
seen = []


def reads():
    return seen[-1].get("claims", {}).get("reads", {}).get("standing")


def has_spoken():
    seen.append(group.status())
    return reads() == "holds" or "remaking_objects" in str(seen[-1])


until(has_spoken, 90)
is_unreadable = query(group, other) != kept
store.hook = lambda *_: None
group.await_health()
verdict(
    (is_unreadable and reads() == "holds")
    or "remaking_objects" not in str(seen[-1])
    or query(group, other) != kept,
    f"while the objects were missing, a query failed: {is_unreadable}; `reads` {reads()}, with {seen[-1].get('advice')}",
)
