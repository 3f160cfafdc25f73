"""`unsafe-recover --history` gives up objects that have been put back, and whose reports queries give.

Three objects go missing. As docs/archive.md says, the operator puts back the two that a backup has, and
gives up the third. The command goes by the last sweep, which may be five minutes old, and looks at the
store no more. With `control`, every server is restarted in between, so that a new sweep runs."""

import sys
import time

from group import noise, verdict
from stores_rig import Bucket, Fleet, until

store, group = Bucket(), Fleet().found()
vans = {}
for n in range(99):
    vans.setdefault(int(group.enroll(f"van{n}")[4:], 16) * 3 >> 48, f"van{n}")
    if len(vans) == 3:
        break
group.must("archive", "set", store.url, "--after", "1s")
sent = {van: noise(20) for van in vans.values()}
assert all(group.report(van, lines) for van, lines in sent.items())
group.await_archived()

backup = {name: store.objects.pop(name) for name in store.names("/shard-0/")}
# One that has been merged into a wider one waits to be deleted, and no shard lists it.
flushes = {name: [int(it) for it in name.split("/")[-1].split("-")[:2]] for name in backup}
is_within = lambda a, b: a != b and b[0] <= a[0] and a[1] <= b[1]
listed = {name for name, own in flushes.items() if not any(is_within(own, it) for it in flushes.values())}
# The default age. Any change of settings brings a sweep, which stands in for the one that comes every six hours.
group.must("archive", "set", store.url, "--after", "1day")
until(lambda: set(group.status()["archive"]["damaged"]) == listed, 60, "status to name the objects")
time.sleep(12)
group.show("missing")

part_of = lambda name: int(name.split("-")[-2])
store.objects.update({name: body for name, body in backup.items() if part_of(name) != 2})
if "control" in sys.argv:
    group.kill(*group.servers)
    group.start(1, 2, 3, 4, 5)
time.sleep(30)
put_back = [vans[0], vans[1]]
count = lambda: sum(len(group.query(van)[0]) for van in put_back)
before = count()
print("30 s after two are put back, queries give", before, "of their 40 reports")
done = group.run("unsafe-recover", "--history", "--yes")
print("unsafe-recover --history:", done.returncode, done.stderr, done.stdout)
time.sleep(5)
after = count()
print("query:", group.query(put_back[0])[1])
verdict(
    after < 40,
    f"queries gave {before} of the 40 reports that were put back, and give {after} after `unsafe-recover --history`",
)
