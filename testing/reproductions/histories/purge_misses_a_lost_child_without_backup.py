"""A shard splits after a cold copy, and a child archives a van's reports. The children's backups are moved
away, as `restore` advises for ones that have been altered, and the group goes back to the copy. An erasure
of the van then says that its bytes are gone, and the lost child's objects still have them."""

import glob
import os
import shutil

from erasure_rig import await_archiving, files_with, lake_of, restored, secrets, send, take_cold_copy
from group import verdict
from history_rig import enroll, new_group
from previous_release import restores_in_place

restores_in_place()

group = new_group()
enroll(group, "van")
lake = lake_of(group)
await_archiving(group, early := send(group, "van", secrets(5)))
take_cold_copy(group)
roots = {str(it["id"]["shard"]) for it in group.status()["shards"]}
group.must("split", 0)
late = send(group, "van", secrets(20))
await_archiving(group, early + late)

group.kill(*group.servers)
for folder in glob.glob(f"{group.root}/run*"):
    shutil.rmtree(folder)
for folder in glob.glob(f"{lake}/group-*/backups/*"):
    if os.path.basename(folder) not in roots:
        shutil.rmtree(folder)
restored(group)
assert files_with(late, lake)
group.must("erase", "van", "--now", "--yes", timeout=120)
left = files_with(late, lake)
verdict(bool(left), f"objects that have the erased reports: {list(left)}")
