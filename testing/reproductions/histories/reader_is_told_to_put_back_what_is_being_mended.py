"""A van is purged, and the group goes back to a cold copy that lists the object which the purge has replaced. The shard
makes that again by itself, so no reader may be told meanwhile to put it back from a backup."""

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
send(group, "van", secrets(5))
kept = send(group, other, secrets(20))
group.await_archived()
group.take_cold_copy()
until(lambda: group.run("erase", "van", "--now", "--yes", timeout=60).returncode == 0, 120, "the purge")
group.return_to_cold_copy()

# The mending cannot end until readers have been answered.
store.hook = lambda method, key, _: (403, b"") if method == "POST" and key.endswith(".parquet") else None
group.must("restore", "--in-place", "--yes")
said = [group.run("feed", timeout=60).stderr, query(group, other)]
store.hook = lambda *_: None
until(lambda: query(group, other) == kept and group.run("feed").returncode == 0, 120, "the mending")
verdict("put it back" in str(said), f"until the shard had made it again, readers were told {said}")
