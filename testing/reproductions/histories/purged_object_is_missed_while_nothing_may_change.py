"""A van is purged, and the group goes back to a cold copy that lists the objects which the purge has replaced. A backup of
them has the erased reports. So nobody may be told to put them back or to give them up, even while no shard can sweep.

The archive was paused when the copies were taken. `archive set` must then be the way on."""

from erasure_rig import query, secrets, send, until
from group import verdict
from history_rig import enroll
from previous_release import restores_in_place
from stores_rig import Bucket, Fleet

restores_in_place()

store, group = Bucket(), Fleet().found()
resume = ("archive", "set", store.url, "--after", "1s")
group.must(*resume)
part = enroll(group, "van")
other = next(name for name in (f"other{n}" for n in range(99)) if enroll(group, name) == part)
send(group, "van", secrets(5))
kept = send(group, other, secrets(20))
group.await_archived()
group.must("archive", "pause")
# A pause is never called healthy.
group.await_health = lambda: until(lambda: group.status().get("condition") == "degraded", 90, "service")
group.take_cold_copy()
group.must(*resume, "--yes")
until(lambda: group.run("erase", "van", "--now", "--yes", timeout=60).returncode == 0, 120, "the purge")
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")


def advice_about_them():
    query(group, other)
    advice = str(group.status().get("advice"))
    return "Missing from the archive" in advice and advice


advice = until(advice_about_them, 120, "the objects to be missed")
if "put them back" in advice or "give it up" in advice:
    verdict(True, f"status says {advice}")
if group.run("unsafe-recover", "--history", "--yes", timeout=60).returncode != 1:
    verdict(True, "`unsafe-recover --history` did not refuse")
until(lambda: not group.run(*resume).returncode, 60)
verdict(not until(lambda: query(group, other) == kept, 120), "that is after `archive set` without --yes")
