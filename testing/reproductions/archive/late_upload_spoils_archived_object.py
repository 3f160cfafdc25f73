"""With no restore at all, one late upload can destroy the only copy of archived reports, because uploads
are not conditional, and one whose leader has moved on is never read back.

A server's PUT is slow, and the server is restarted meanwhile. The upload is repeated, read back and
committed, and the local pieces are deleted. The slow PUT then lands, garbled. With the argument `control`
the same PUT is garbled but is not late, and is mended. With the argument `erased` it is not garbled, but
lands after `erase --now`, and brings the erased reports back into the store."""

import re
import sys
import threading
import time

import s3
from erasure_rig import advice, await_archiving, count_in, query, secrets, send, told, until
from group import verdict
from history_rig import new_group, one_van_a_part, pieces

arrived, release, landed = threading.Event(), threading.Event(), threading.Event()


class Store(dict):
    def __setitem__(self, key, body):
        if re.search(r"/shard-0/.*-0-\w+\.parquet$", key) and not arrived.is_set():
            arrived.set()
            release.wait()
            super().__setitem__(key, body if "erased" in sys.argv else body[:2000] + bytes(64) + body[2064:])
            return landed.set()
        super().__setitem__(key, body)


store = s3.objects = Store()
group = new_group()
van = one_van_a_part(group)[0]
sent = send(group, van, secrets(20))
group.must("compact")
holder = next(it for it in group.servers if any(name.endswith("-0.parquet") for name in pieces(group, it)))
if "control" in sys.argv:
    release.set()
group.must("archive", "set", s3.URL, "--after", "1s")
until(arrived.is_set, 60, "the upload")
began = time.monotonic()
group.kill(holder), group.start(holder)
await_archiving(group, sent)
if "erased" in sys.argv:
    group.must("archive", "set", s3.URL, "--after", "1day")
    print(group.must("erase", van, "--now", "--yes").splitlines()[1])
release.set(), landed.wait()
print(f"the PUT was {time.monotonic() - began:.0f} s late")

if "erased" in sys.argv:
    left = lambda: [key for key, body in list(store.items()) if count_in(body, sent)]
    until(lambda: not left(), 30)
    print("status:", advice(group))
    verdict(
        bool(left()),
        f"30 s after the purge was said to be done, the store has the erased reports in {left()}",
    )
until(lambda: query(group, van) == sent, 20)
answer = query(group, van)
print("query:", told(answer), "\nstatus:", advice(group)[:500])
verdict(
    answer != sent,
    f"a query of 20 acknowledged reports gives: {told(answer)[:60]}; pieces left on disks: {sum(len(pieces(group, it)) for it in group.servers)}",
)
