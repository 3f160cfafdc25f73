"""A bucket with versioning keeps the objects that a purge deletes. `erase --now` must not succeed while one of those has
the reports. The servers' keys may not delete versions at first, so it must say what they need. Once they have that,
the reports must go, and the versions in another shard's folder must stay."""

import subprocess as sp
from pathlib import Path

from erasure_rig import count_in, query, secrets, send, until
from group import verdict
from stores_rig import Fleet
from versioned_bucket import VersionedBucket

store, group = VersionedBucket(), Fleet().found()
group.enroll("van"), group.enroll("private")
kept, erased = send(group, "van", secrets(5)), send(group, "private", secrets(5))
group.must("archive", "set", store.url, "--after", "1s")
group.await_archived()
unrelated = store.names("/shard-0/")[0].replace("/shard-0/", "/shard-1/")
store.earlier[unrelated] = b"deleted by mistake"


def left():
    everything = [*store.objects.copy().values(), *store.earlier.copy().values()]
    return sum(count_in(it, erased) for it in everything)


assert left()
store.denied, said = {"DELETE"}, Path(group.root, "said")
erase = sp.Popen(group.command("erase", "private", "--now", "--yes"), stderr=said.open("w"))
try:
    until(lambda: erase.poll() is not None or "s3:DeleteObjectVersion" in said.read_text(), 180)
    if erase.poll() is not None or "s3:DeleteObjectVersion" not in said.read_text():
        verdict(
            True,
            f"`erase --now` exits {erase.poll()} while the store has {left()} reports: {said.read_text()}",
        )
    store.denied = set()
    until(lambda: erase.poll() is not None, 400)
finally:
    erase.kill()
is_whole = query(group, "van") == kept and unrelated in store.earlier
verdict(
    erase.wait() != 0 or left() or not is_whole,
    f"with those keys it exits {erase.wait()}, and the store has {left()} reports; the rest is whole: {is_whole}",
)
