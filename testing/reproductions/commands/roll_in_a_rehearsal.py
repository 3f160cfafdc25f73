"""`root roll` in a rehearsal in place gave the spare machines a key that real vehicles moved to. They
acknowledged a real van's report, and the real group could not serve that van again.

`first` rolls the folder before the rehearsal. `other` rolls from a copy of the folder that did not make
the rehearsal. `promote` checks that a rehearsal can still take the real group's place after a roll."""

import os
import subprocess as sp
import sys

from group import verdict
from restore_rig import Fleet, wait_for

RESTORE = ("restore", "--in-place", "--yes", "--revoked", "/dev/null")

# The copies stand on the real addresses while the real group is stopped, so the van reaches them.
group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["a"])
group.stop()
for server in range(1, 6):
    os.rename(group.data(server), f"{group.root}/real{server}")
    sp.run(["cp", "-a", f"{group.root}/real{server}", group.data(server)], check=True)
spare, other = group.copy_folder("spare"), group.copy_folder("other")
group.start(1, 2, 3, 4, 5)
wait_for("the servers to start", lambda: group.status().get("condition"))

roll = ("root", "roll", f"{spare}/successor/root-1.key")
if "first" in sys.argv:
    assert not group.run_from(spare, *roll).returncode
    if not group.run_from(spare, *RESTORE, "--rehearse").returncode:
        verdict(True, "the spare machines were given a rollover that real vehicles would follow")
    assert not group.run_from(other, *RESTORE, "--rehearse").returncode
else:
    assert not group.run_from(spare, *RESTORE, "--rehearse").returncode
    if "other" in sys.argv:
        group.run_from(other, *roll)
    elif group.run_from(spare, *roll).returncode:
        assert not os.path.exists(f"{spare}/successor/root-2.key")
        assert not group.run_from(spare, *roll, "--yes").returncode
taken = group.report("van", ["b"], patience=8)

if "promote" in sys.argv:
    assert not group.run_from(spare, *RESTORE).returncode
else:
    group.lose_every_disk()
    for server in range(1, 6):
        os.rename(f"{group.root}/real{server}", group.data(server))
    group.start(1, 2, 3, 4, 5)
    group.await_health()
served = group.report("van", ["c"], patience=25)
verdict(taken or not served, f"the rehearsal took a report: {taken}; the van is served afterwards: {served}")
