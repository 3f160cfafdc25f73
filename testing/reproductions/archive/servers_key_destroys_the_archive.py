"""`archive set` takes a store in which one server's key can destroy every object. It must refuse such a store. In one
that it takes, a thief's deletions must be undoable, and erased reports must still go: by the operator's own key.

lifecycle: they go by the bucket's lifecycle rule instead, and the group is healthy meanwhile."""

import os
import subprocess as sp
import sys

import https
from erasure_rig import count_in, query, secrets, send, until
from group import is_refused, verdict
from stores_rig import Bucket, Fleet
from versioned_bucket import VersionedBucket

del os.environ["WRENFIELD_UNPROTECTED_STORE"]
store, group = VersionedBucket(), Fleet().found()
os.mkdir(folder := f"{group.root}/lake")
for url, denied, reason in (
    (folder, set(), "a folder keeps nothing"),
    (Bucket().url, set(), "no versioning"),
    (store.url, set(), "has s3:DeleteObjectVersion"),
    (store.url, {"GET", "DELETE"}, "lacks s3:ListBucketVersions"),
):
    store.denied = denied
    if not is_refused(group.run("archive", "set", url, "--yes"), reason):
        verdict(True, f"{url} was taken, though {reason}")

store.denied = {"DELETE"}
group.enroll("van")
session = group.enroll("private")
kept, erased = send(group, "van", secrets(5)), send(group, "private", secrets(5))
group.must("archive", "set", store.url, "--after", "1s")
group.await_archived()


def left():
    everything = [*store.objects.copy().values(), *store.earlier.copy().values()]
    return sum(count_in(it, erased) for it in everything)


def is_purged():
    answer = https.call(group, 1, "admin", "POST", f"/v1/sessions/{session}/purge")
    return answer == (200, {"waiting_for": []})


# This is all that a server's key can do. No purge may then ask for the only copies to be destroyed.
hidden = store.names()
store.earlier.update({name: store.objects.pop(name) for name in hidden})
as_operator = {**os.environ, "AWS_ACCESS_KEY_ID": "test" if "lifecycle" in sys.argv else "operator"}
erase = sp.Popen(group.command("erase", "private", "--now", "--yes"), env=as_operator)
try:
    assert until(lambda: "damaged" in group.run("status").stdout, 120)
    until(lambda: erase.poll() is not None, 12)
    if erase.poll() is not None or not all(name in store.earlier for name in hidden):
        verdict(True, "the purge ended, or destroyed a version, while that was the only copy")
    store.objects.update({name: store.earlier.pop(name) for name in hidden})
    if "lifecycle" in sys.argv:
        assert until(lambda: not any(count_in(it, erased) for it in store.objects.copy().values()), 300)
        erase.kill()
        group.await_health()
        if until(is_purged, 15) or not left():
            verdict(True, "the purge is said to be done, or a server has deleted a version")
        store.earlier.clear()
    is_done = until(is_purged if "lifecycle" in sys.argv else lambda: erase.poll() == 0, 400)
finally:
    erase.kill()
is_whole = query(group, "van") == kept
verdict(
    not is_done or left() or not is_whole,
    f"the purge is done: {is_done}; the store has {left()} erased reports; the rest is whole: {is_whole}",
)
