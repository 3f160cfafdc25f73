"""Every folder of the store gets names that are not ours. After a blackout the shards must serve, an erasure must finish,
and the group must be healthy. With `s3` the names are the empty objects by which many programs mark folders,
and keys that are no paths."""

import os
import shutil
import sys

from group import need, verdict
from stores_rig import Bucket, Fleet, until


def mark_folders():
    for parts in [key.split("/") for key in list(bucket.objects)]:
        for name in "/", "//doubled", "/tab\tbed", "/../above", "/0123456789abcdef/":
            bucket.objects.update({"/".join(parts[:n]) + name: b"" for n in range(1, len(parts))})


def litter():
    for folder, _, files in list(os.walk(os.fsencode(lake))):
        for name in files:
            shutil.copy(folder + b"/" + name, folder + b"/" + name + b"~")
        os.mkdir(folder + b"/@eaDir")
        for name in b".DS_Store", b"Icon\r", b"caf\xe9", b"100% [old]", b"@eaDir/index":
            open(folder + b"/" + name, "w").close()


group = Fleet([2, 2, 1]).found()
if is_s3 := "s3" in sys.argv:
    bucket = Bucket()
    group.must("archive", "set", bucket.url, "--after", "1s", "--yes")
else:
    os.mkdir(lake := f"{group.root}/lake")
    group.must("archive", "set", f"file://{lake}", "--after", "1s", "--yes")
for van in "van", "erased":
    group.enroll(van)
    need(group.report(van, ["one", "two"]), "no ack")
# It succeeds only once the store has a backup and a footprint.
group.must("revoke", "erased")
group.power_off(*(servers := list(group.servers)))
mark_folders() if is_s3 else litter()
group.start(*servers)

is_served = until(lambda: group.count_reports("van", 1) == 2, 90) and group.report(
    "van", ["three"], patience=60
)
is_erased = is_served and group.run("erase", "erased", "--now", "--yes").returncode == 0
is_healthy = is_served and until(lambda: group.status().get("condition") == "healthy", 90)
group.show("after the blackout")
verdict(not (is_erased and is_healthy), f"served: {is_served}, erased: {is_erased}, healthy: {is_healthy}")
