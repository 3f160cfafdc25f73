"""What storm 13002247 found, on real processes: `erase --now` says that the bytes are gone from the
archive, while an object has them.

An upload never reaches the manifest, because its read-back is refused. The shard's leader then sees
another store than its peers do, which has the group's mark, as an earlier copy would. With the argument
`control` all see the same store."""

import re
import sys
import threading
import time

import s3
from erasure_rig import advice, count_in, secrets, send, until
from group import verdict
from history_rig import enroll, new_group

real, own, caller, strays = {}, {}, threading.local(), set()


class Stores:
    chosen = property(lambda _: own if caller.key in strays else real)
    __getitem__ = lambda self, key: self.chosen[key]
    __setitem__ = lambda self, key, body: self.chosen.__setitem__(key, body)
    __contains__ = lambda self, key: key in self.chosen
    __getattr__ = lambda self, name: getattr(self.chosen, name)


def answer(request):
    caller.key = re.search(r"Credential=(\w+)", request.headers["Authorization"])[1]
    s3.S3.answer(request)


s3.objects, s3.S3.do_GET, s3.S3.do_PUT, s3.S3.do_HEAD, s3.S3.do_DELETE = Stores(), *[answer] * 4
group = new_group()
for server in group.servers:
    open(f"{group.dir}/servers/{server}/archive.env", "w").write(
        f"AWS_ACCESS_KEY_ID=server{server}\nAWS_SECRET_ACCESS_KEY=b\n"
    )
enroll(group, "van")
sent = send(group, "van", secrets(20))
group.must("archive", "set", s3.URL, "--after", "1day")
time.sleep(3)
own.update(real)
left = lambda: [key for key, body in list(real.items()) if count_in(body, sent)]
s3.denies[0] = lambda method, key: method == "GET" and key.endswith(".parquet")
group.must("archive", "set", s3.URL, "--after", "1s")
until(left, 60, "an upload")
group.must("archive", "set", s3.URL, "--after", "1day")
s3.denies[0] = lambda method, key: False
if "control" not in sys.argv:
    strays.add("server1")

done = group.run("erase", "van", "--now", "--yes", timeout=60)
print("erase --now:", done.returncode, done.stdout.strip()[:110], "\nstatus:", advice(group))
if done.returncode:
    until(
        lambda: "check that they share the store" in advice(group), 120, "status to say why the purge waits"
    )
    strays.clear()
    group.must("erase", "van", "--now", "--yes", timeout=300)
verdict(bool(left()), f"after `erase --now`, the store has the erased reports in {left()}")
