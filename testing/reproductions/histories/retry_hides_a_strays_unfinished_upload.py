"""A purge writes again an object that no shard lists. That upload is left unfinished, and the purge tries again.
A vehicle whose reports were in it is then erased.

parts: the store refuses to complete or abort the first upload. Its parts must go with the second erasure.
undeletable: the store refuses to delete the old object. The tries must not fill it with copies."""

import sys

from erasure_rig import count_in, secrets, send, until
from group import verdict
from history_rig import enroll
from previous_release import restores_in_place
from stores_rig import Bucket, Fleet

restores_in_place()

store, group = Bucket(), Fleet().found()
group.must("archive", "set", store.url, "--after", "1s")
by_part = {}
for name in ("a", "b", "c", "d"):
    by_part.setdefault(enroll(group, name), []).append(name)
first, second, *_ = max(by_part.values(), key=len)
group.must("archive", "set", store.url, "--after", "1day")
group.take_cold_copy()
erased, sent = send(group, first, secrets(1)), send(group, second, secrets(20))
group.must("compact")
group.must("archive", "set", store.url, "--after", "1s")
group.await_archived()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
group.must("archive", "set", store.url, "--after", "1s")
group.await_health()

objects_with = lambda reports: [key for key, it in list(store.objects.items()) if count_in(it, reports)]
uploads_with = lambda reports: [
    upload for upload, parts in list(store.parts.items()) if count_in(b"".join(parts.values()), reports)
]
erase = lambda name, seconds: group.run("erase", name, "--now", "--yes", timeout=seconds).returncode == 0
DENIED, refused = (403, b"<Error><Code>AccessDenied</Code></Error>"), []

if "undeletable" in sys.argv:
    strays = objects_with(erased)

    def keep(method, key, _):
        if method == "DELETE" and key in strays:
            refused.append(key)
            return DENIED

    store.hook = keep
    until(lambda: erase(first, 3) or len(refused) >= 3 * len(strays), 120, "three tries")
    copies = len(objects_with(sent)) - len(strays)
    store.hook = lambda *_: None
    until(lambda: erase(first, 30), 120, "the purge")
    left, kept = objects_with(erased), objects_with(sent)
    verdict(
        bool(copies > len(strays) or left or not kept),
        f"three tries made {copies} copies of {len(strays)}; erased reports are in {left}, and the others in {kept}",
    )


def strand(method, key, request):
    upload = request.path.partition("uploadId=")[2]
    if method == "POST" and not refused and upload in uploads_with(sent):
        refused.append(upload)
    return DENIED if upload in refused else None


store.hook = strand
until(lambda: erase(first, 30), 120, "the first purge")
assert refused, "no upload was left unfinished"
store.hook = lambda *_: None
until(lambda: erase(second, 30), 120, "the second purge")
left = objects_with(sent), uploads_with(sent)
verdict(any(left), f"the erased reports are in the objects {left[0]}, and the unfinished uploads {left[1]}")
