"""An object that no shard lists was uploaded twice, and has the last copies of acknowledged reports. A purge
misreads one upload, and deletes it since the other is whole. It then misreads the other, and deletes that too
because the first has gone."""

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
erased, other, *_ = max(by_part.values(), key=len)
send(group, erased, secrets(1))
group.await_archived()
group.take_cold_copy()
sent = send(group, other, secrets(20))
group.await_archived()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
group.await_health()

in_store = lambda: sum(any(count_in(it, [report]) for it in list(store.objects.values())) for report in sent)
first = next(it for it in store.names() if count_in(store.objects[it], sent))
second = first[: -len("ffffffff.parquet")] + "ffffffff.parquet"
store.objects[second], serve, is_misreading = store.objects[first], store.serve, True


def misread(request, body):
    status, answer, headers = serve(request, body)
    if (
        is_misreading
        and request.command == "GET"
        and (first if first in store.objects else second) in request.path
    ):
        answer = bytes(it ^ 1 for it in answer)
    return status, answer, headers


store.serve = misread
erase = lambda seconds: group.run("erase", erased, "--now", "--yes", timeout=seconds).returncode == 0
until(lambda: erase(5) or "which no shard lists" in str(group.status()), 120, "the purge to come to them")
is_misreading = False
until(lambda: erase(30), 120, "the purge to end, now that they can be read")
verdict(in_store() < len(sent), f"of {len(sent)} reports that nobody erased, the store has {in_store()}")
