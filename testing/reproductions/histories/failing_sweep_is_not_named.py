"""After a restore in place, the store refuses to list the shards' folders, and the servers restart. `status` stays
unproven, and says only that a check takes seconds. Once it names the cause, it must not say that at all."""

from group import verdict
from previous_release import restores_in_place
from stores_rig import Bucket, Fleet, until

restores_in_place()


def names_it_and_promises_no_time(advice):
    return "the archive" in str(advice) and "takes seconds" not in str(advice)


store, group = Bucket(), Fleet().found()
group.must("archive", "set", store.url, "--after", "1s")
group.enroll("van")
assert group.report("van", ["a", "b"])
until(store.names, 60, "an object")
group.await_archived()
group.take_cold_copy()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
group.await_health()
group.kill(1, 2, 3, 4, 5)
store.hook = lambda method, key, _: (403, b"") if method == "LIST" and "shard-" in key else None
group.start(1, 2, 3, 4, 5)
if not until(lambda: "may list and read" in str(group.status().get("advice")), 90):
    verdict(True, f"the store is not named: {group.status().get('advice')}")
if not until(lambda: names_it_and_promises_no_time(group.status().get("advice", [])), 90):
    verdict(True, f"it still says that the check takes seconds: {group.status().get('advice')}")
store.hook = lambda *_: None
group.await_health()
verdict(False, "status names the folder, and is healthy once that can be listed")
