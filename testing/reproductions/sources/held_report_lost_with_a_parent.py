"""Bug 1350. A van misses the ack of a report, and its shard then splits. The children's backups reach the store, but the
parent's fail. After a restore from that store, the group proves to the van that the lost report is saved.

With --control, the parent's backups arrive too. The report is lost all the same, and the van sends it again."""

import time

from group import need, noise, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, Group, say, send_and_miss_the_acks
from stores_rig import Bucket

group, bucket = Group([1] * 5).found(), Bucket()
group.enroll("van")
group.must("archive", "set", bucket.url)
backed_up = lambda: len({it.split("/")[2] for it in bucket.names("/backups/")})
wait_for("the first backups", lambda: backed_up() == 5)
time.sleep(3)
if not CONTROL:
    bucket.hook = lambda method, key, _: (503, b"") if method == "PUT" and "/backups/0/" in key else None
next(send_and_miss_the_acks(group, "van", held := noise(1, 900)))
group.must("split", 0)
wait_for("the children's backups", lambda: backed_up() == 7)
time.sleep(11)
group.power_off(*group.servers)
bucket.hook = lambda *_: None
group.must_restore("--from", bucket.url, "--trust-clock", disks=[])
say(group, "send", "van", "--to", group.addresses(1)[0], input="later\n").check_returncode()
left, error = group.query("van", "--skip-lost")
need(not error, error)
verdict(
    held[0] not in left,
    f"the van has erased its report as acknowledged, and the group has it: {held[0] in left}",
)
