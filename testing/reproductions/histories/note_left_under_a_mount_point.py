"""`archive set` leaves a store whose folder is not mounted. The note that keeps a restore from believing that store lands
under the mount point, and the operator is not told."""

import os

from group import copy_live_store, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
group.await_backups()
group.must("archive", "pause")
other = f"{group.root}/other"
copy_live_store(group.lake, other)
os.rename(group.lake, f"{group.root}/unmounted")
os.makedirs(group.lake, exist_ok=True)

said = group.run_from(group.dir, "archive", "set", other)
assert said.returncode == 0
is_misplaced = os.path.exists(f"{group.lake}/group-{group.id}/left")
verdict(
    is_misplaced or "never restore from there" not in said.stderr, f"the note is misplaced: {is_misplaced}"
)
