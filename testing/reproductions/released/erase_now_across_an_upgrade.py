"""Group version 1 keeps no list of the stores and disks that were left. So `erase --now` purges there, and fails with advice that leads
to success once the upgrade is finalised. It names no store for a shard that has never had one."""

import glob
import shutil

from erasure_rig import await_archiving, files_with, lake_of, query, secrets, send
from group import BINARY, copy_live_store, verdict
from previous_release import previous
from restore_rig import Fleet


def is_refused(*words):
    done = group.run("erase", "private", "--now", "--yes", timeout=240)
    if done.returncode != 1 or not all(it in done.stderr for it in words):
        verdict(True, f"`erase --now` exits {done.returncode} with {files_with(erased, lake)}: {done.stderr}")


group = Fleet([1] * 5, binary=previous()).found()
for name in "early", "private", "van":
    group.enroll(name)
group.binary = BINARY
for server in list(group.servers):
    group.kill(server)
    group.start(server)
    group.await_health()

early = send(group, "early", secrets(5))
said = group.run("erase", "early", "--now", "--yes", timeout=240).stderr
assert "--earlier-disks" in said and "--earlier-stores" not in said, said
assert not files_with(early, group.root)

kept, erased = send(group, "van", secrets(5)), send(group, "private", secrets(5))
lake = lake_of(group)
await_archiving(group, kept + erased)
group.must("archive", "pause")
group.must("archive", "set", copy_live_store(lake, f"{group.root}/pond"))

is_refused("declare-wiped --earlier-stores", "wrenfield upgrade")
assert len(files_with(erased, group.root)) == len(files_with(erased, lake)) > 0
assert "to be finalised" in group.run("declare-wiped", "--earlier-stores").stderr
group.must("upgrade", "--finalise")
is_refused("declare-wiped --earlier-stores")

for folder in glob.glob(f"{lake}/group-*/shard-*"):
    shutil.rmtree(folder)
group.must("declare-wiped", "--earlier-stores", "--earlier-disks")
group.must("erase", "private", "--now", "--yes")
left, is_whole = files_with(erased, group.root), query(group, "van") == kept
verdict(
    bool(left) or not is_whole, f"after its advice the bytes are in {left}; the rest is whole: {is_whole}"
)
