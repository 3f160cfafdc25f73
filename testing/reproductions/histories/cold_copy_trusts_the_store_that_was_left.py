"""The archive moves after a cold copy, and a van is then erased. `restore --disk` must refuse the store
that was left, whose backups lack that, and repeat the erasure when it is given the later one.

With `no-backups`, the store that was left has none, as when the archive moves before the first is made."""

import glob
import os
import shutil
import sys

from erasure_rig import await_backups, lake_of, query, reboot_all, secrets, send, take_cold_copy, told, until
from group import verdict
from history_rig import enroll, new_group


def put_back(servers):
    for server in servers:
        shutil.rmtree(group.data(server))
        shutil.copytree(f"{group.root}/copy/{server}", group.data(server))


group = new_group()
enroll(group, "van")
old = lake_of(group, "1day")
new = f"{group.root}/next"
send(group, "van", secrets(10))
take_cold_copy(group)
os.mkdir(new)
group.must("archive", "set", new, "--after", "1s")
group.must("erase", "van", "--yes")
await_backups(new)
for backups in glob.glob(f"{old}/group-*/backups") if "no-backups" in sys.argv else []:
    shutil.rmtree(backups)

reboot_all(group, put_back)
until(lambda: group.status().get("condition"), 90, "the servers to start")
refused = group.restore("--from", old)
group.must_restore("--from", new, "--from", old)
answer = query(group, "van")
verdict(
    "out of date" not in refused.stderr or answer != [],
    f"from the old store: {refused.stderr.strip()[:60]}; a query of the erased van then gives {told(answer)}",
)
