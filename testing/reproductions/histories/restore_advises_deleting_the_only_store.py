"""`restore --in-place --from` ends by telling the operator to delete a store that is needed.

`moved`: the archive has moved since the copy, and the old store has been given up. `emptied`: the old store has kept its
marker, and no object. `alias`: there is one store, which the operator's machine has at another path. `rehearse`: the
later store is the running group's. With `whole`, the old store has everything, so that advice is right."""

import glob
import os
import shutil
import subprocess as sp
import sys

from group import verdict
from restore_rig import Fleet, wait_for

mode = sys.argv[1]
group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a", "b"])
group.await_archived()
group.take_cold_copy()
first, given = group.lake, f"{group.root}/other"
if mode == "alias":
    os.symlink(first, given)
else:
    group.must("archive", "pause")
    sp.run(["cp", "-a", first, given], check=True)
    group.must("archive", "set", given)
    group.lake = given
    group.await_backups()
if mode == "moved":
    shutil.rmtree(first)
elif mode == "emptied":
    objects = glob.glob(f"{first}/group-{group.id}/shard*")
    assert objects
    for folder in objects:
        shutil.rmtree(folder)
group.return_to_cold_copy()

options = {"moved": ["--revoked", "/dev/null"], "rehearse": ["--rehearse"]}.get(mode, [])
said = group.run_from(group.dir, "restore", "--in-place", "--yes", "--from", given, *options)
assert said.returncode == 0
is_advised = "delete the group's folder there" in said.stdout
if is_advised and mode != "whole":
    verdict(True, "the operator was told to delete a store that is needed")
if mode == "whole":
    assert is_advised
    shutil.rmtree(given)
elif mode in ("moved", "emptied"):
    assert f"Keep file://{given}" in said.stdout
    group.must("archive", "set", given)
wait_for("the reports", lambda: group.query("van") == (["a", "b"], 0))
verdict(False, "the reports can be read after the operator has done as told")
