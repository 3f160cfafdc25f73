"""Bug 322. A restore is rehearsed on unmarked snapshots of the running group, and the commands that end a key or a
vehicle are tried there. A real server is then started on its snapshot, and on its disk from the rehearsal, and a thief
posts the rehearsal's records to the real group. The real group must take nothing from any of them, and its store must not change."""

import glob
import json
import os
import shutil

from group import is_refused, verdict
from https import call
from reader import Reader
from restore_rig import Fleet, Restored

ALL = [1, 2, 3, 4, 5]
group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["archived"], patience=60)
group.await_archived()
group.with_archive(after="1day")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy(snapshot=True)
objects = sorted(glob.glob(f"{group.lake}/group-{group.id}/shard-*/*.parquet"))

disks = "--disk", *(f"{group.root}/copy{it}" for it in ALL)
assert is_refused(Restored(group, *disks, is_careless=True).said, "give --rehearse")
spare = Restored(group, *disks, "--rehearse").found()
if spare.query("van") != (["archived", "copied"], 0) or spare.report(
    "van", ["drawn"], home=group, patience=5
):
    verdict(True, f"the rehearsal has {spare.query('van')}, or a real van reports to it")
spare.must("credential", "revoke", "analyst")
spare.must("erase", "van", "--yes")
spare.must("revoke", "van")
spare.must("rekey", "--fresh", "--yes")
spare.must("root", "roll", f"{spare.dir}/successor/root-1.key", "--yes")
signed = call(spare, 9, "admin", "GET", "/v1/directory")[1]["signed"]
spare.kill(*spare.servers)

json.dump(signed["credentials"], open(records := f"{group.root}/records.json", "w"))
if not group.run("credential", "publish", records, "--yes").returncode:
    verdict(True, "the real group took the rehearsal's records")
group.power_off(5)
os.rename(group.data(5), f"{group.root}/real5")
shutil.copytree(spare.data(10), group.data(5))
group.start(5)
if not group.servers.pop(5).wait(60):
    verdict(True, "a real server ran on a disk of the rehearsal")
shutil.rmtree(group.data(5))
os.rename(f"{group.root}/copy5", group.data(5))
group.start(5)
group.await_health()

statuses = [Reader(group, it).get("vehicles")[0] for it in ALL]
group.report("van", ["later"], patience=60)
answer = group.query("van")
removed = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]["removed"]
verdict(
    403 in statuses
    or removed
    or answer != (["archived", "copied", "drawn", "later"], 0)
    or not all(map(os.path.exists, objects)),
    f"the real group's reader gets {statuses}, a query gives {answer}, and servers {removed} are removed",
)
