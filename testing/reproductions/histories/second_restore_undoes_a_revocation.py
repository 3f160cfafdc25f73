"""A second restore undoes a revocation, or brings back a replaced key.

Arguments: revoke|replace|later|unheard [control].

revoke, replace: cold copy; the shard splits; the van's key is replaced twice; restore; the tracker is stolen, so it is
revoked (or replaced); restore to the same copy again. The control replaces the key once and not twice.
later: no split. The first restore goes to an earlier copy, and the second to a later one.
unheard: as later, but the store has lost the backups that had those replacements.
"""

import glob
import shutil
import sys

from group import copy_live_store, verdict
from previous_release import restore_again, restores_in_place
from restore_rig import Fleet

restores_in_place()

mode, control = sys.argv[1], "control" in sys.argv
group = Fleet([1] * 5).found().with_archive()
group.enroll("van")


def keep(label):
    return shutil.copy(glob.glob(f"{group.dir}/vehicles/van/*.json")[0], f"{group.root}/{label}.json")


def saves(key):
    to = group.addresses(1)[0]
    return group.run("send", "--credentials", key, "--to", to, "--patience", 8, input="x\n").returncode == 0


def restore(is_unheard=False):
    group.await_backups()
    group.return_to_cold_copy()
    if is_unheard:
        shutil.rmtree(backups)
        shutil.copytree(f"{group.root}/backups", backups)
    print(group.must("restore", "--in-place", "--yes").splitlines()[0], flush=True)
    group.await_health()


def rename_copies(old, new):
    for server in range(1, 6):
        shutil.rmtree(f"{group.root}/{new}{server}", ignore_errors=True)
        shutil.move(f"{group.root}/{old}{server}", f"{group.root}/{new}{server}")


assert group.report("van", ["a"])
group.take_cold_copy()
group.await_backups()
(backups,) = glob.glob(f"{group.lake}/group-*/backups")
copy_live_store(backups, f"{group.root}/backups")
is_later = mode in ("later", "unheard")
if not is_later:
    group.must("split", 0)
for _ in range(1 if control else 2):
    group.must("enroll", "van", "--replace")
stolen = keep("stolen")
if is_later:
    rename_copies("copy", "earlier")
    group.take_cold_copy()
    rename_copies("copy", "later")
    rename_copies("earlier", "copy")
restore(mode == "unheard")
assert saves(stolen) or mode == "unheard"
group.must(*(["enroll", "van", "--replace"] if mode == "replace" else ["revoke", "van"]))
assert not saves(stolen)
if is_later:
    rename_copies("later", "copy")
group.await_backups()
restore_again(group, glob.glob(f"{group.root}/copy*")).check_returncode()
print(group.must("vehicle", "van"))
is_back = saves(stolen)
is_shut_out = mode == "replace" and not saves(keep("new"))
verdict(
    is_back or is_shut_out,
    f"the ended key saves reports: {is_back}; the rightful key is refused: {is_shut_out}",
)
