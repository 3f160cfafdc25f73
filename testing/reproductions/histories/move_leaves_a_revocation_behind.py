"""The archive is paused and copied. A van is then revoked and erased, which only the first store learns. The group moves
to the copy, and goes back to snapshots before it has made a backup there. The restore must repeat both.

next-only: the operator knows of the move, and so gives only the next store without waiting to be told."""

import shutil
import sys

from erasure_rig import until
from group import copy_live_store, is_refused, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive(after="1day")
group.enroll("stolen")
assert group.report("stolen", ["a1"], patience=90)
until(lambda: sum(map(bool, group.backups().values())) == 5, 120, "the first backups")
group.take_cold_copy(snapshot=True)
group.must("archive", "pause")
first = group.lake
second = copy_live_store(first, f"{group.root}/second")
backups = f"{second}/group-{group.id}/backups"
copied = shutil.copytree(backups, f"{group.root}/as-copied")
group.must("revoke", "stolen")
group.must("erase", "stolen", "--yes")
group.must("archive", "set", second)
group.lose_every_disk()
shutil.rmtree(backups)

group.return_to_cold_copy()
until(lambda: "restore --disk" in str(group.status().get("advice")), 120, "the advice to restore")
stores = ["--from", second]
if "next-only" not in sys.argv:
    assert is_refused(refusal := group.restore("--from", first), f"moved to file://{second}")
    stores += ["--from", first] * (f"--from file://{first}" in refusal.stderr)
    # A next store that has lost its backups cannot show that the first one's are the latest.
    assert is_refused(group.restore("--from", second, "--from", first), "out of date")
shutil.move(copied, backups)
if (done := group.restore(*stores)).returncode:
    assert "next-only" in sys.argv and is_refused(done, f"give --from file://{first} too")
    group.must_restore(*stores, "--from", first)
read = group.query("stolen")
said = group.run("send", "stolen", "--to", group.addresses(1)[0], "--patience", 90, input="x\n").stderr
verdict(read != ([], 0) or "has been revoked" not in said, f"the van reads as {read}, and is told: {said}")
