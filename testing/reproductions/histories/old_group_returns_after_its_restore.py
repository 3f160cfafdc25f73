"""A group loses power, and is restored elsewhere from its store. Power returns. The old group must acknowledge nothing, since the
new one would never get it. A rehearsal must not stop it, and nor must a note that the root has not signed."""

from group import verdict
from restore_rig import Fleet, Restored, wait_for

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
assert old.report("van", ["archived"], patience=60)
old.await_archived()
servers = list(old.servers)
old.power_off(*servers)
assert not Restored(old, "--rehearse").said.returncode
old.start(*servers)
assert old.report("van", ["after a rehearsal"], patience=60)

old.power_off(*servers)
assert not Restored(old).said.returncode
old.start(*servers)
wait_for("it to settle", lambda: "restored already" in (it := old.run("status")).stdout or not it.returncode)
if old.report("van", ["after a restore"], patience=8):
    verdict(True, "the old group acknowledged a report")

with open(f"{old.lake}/group-{old.id}/restored", "r+b") as note:
    note.seek(-8, 2)
    note.write(bytes(8))
verdict(not old.report("van", ["after a forgery"], patience=60), "only the root's note may stop the group")
