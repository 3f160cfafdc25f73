"""The store leaves one tail out of its listings. Meanwhile `erase --now` runs. No object may then have the erased reports."""

import re

from erasure_rig import count_in, secrets, send
from group import need, verdict
from restore_rig import Fleet
from stores_rig import Bucket
from tails_rig import await_tails, with_quick_tails


class ForgetfulBucket(Bucket):
    unlisted = frozenset()

    def serve(self, request, sent):
        status, body, extra = super().serve(request, sent)
        if body.startswith(b"<ListBucketResult>"):
            keep = lambda row: b"" if row[1].decode() in self.unlisted else row[0]
            body = re.sub(rb"<Contents><Key>(.*?)</Key>.*?</Contents>", keep, body)
        return status, body, extra


bucket = ForgetfulBucket()
group = with_quick_tails(Fleet([1] * 5)).found()
group.must("archive", "set", bucket.url, "--after", "1day")
group.enroll("van"), group.enroll("other")
reports = send(group, "van", secrets(20))
send(group, "other", secrets(20))
await_tails(group)
having = lambda: {key: n for key, body in list(bucket.objects.items()) if (n := count_in(body, reports))}
tail = need(min(having(), default=None), "a tail").rsplit(".", 1)[0]
bucket.unlisted = {it for it in list(bucket.objects) if it.startswith(tail)}
group.must("erase", "van", "--now", "--yes", timeout=200)
verdict(left := having(), f"after `erase --now`, the store has {left}")
