"""Every disk goes back to a snapshot, in a group with no archive, and the operator runs `restore --in-place` as the guide of 0.1.0
says. Each refusal must say what to do next. Afterwards the same folder works, and the span of the lost reports is refused."""

import os
import shutil
import time

from group import is_refused, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
for name in ("stolen", "van"):
    group.enroll(name)
    assert group.report(name, ["a1"], patience=60)
group.take_cold_copy(snapshot=True)
group.must("revoke", "stolen")
time.sleep(1)
since = int(time.time() * 1000)
assert group.report("van", ["a2", "a3"], patience=60)
span = ("--since", since, "--until", int(time.time() * 1000) + 500)
group.return_to_cold_copy()

open(revoked := f"{group.root}/revoked", "w").write("stolen\n")
os.mkdir(lake := f"{group.root}/lake")
old_id, command = group.id, ["restore", "--in-place", "--revoked", revoked, "--yes"]
assert is_refused(group.run(*command), "stop it")
group.stop()
os.rename(group.data(3), f"{group.root}/elsewhere")
assert is_refused(group.run(*command), "--disk")
os.rename(f"{group.root}/elsewhere", group.data(3))
assert is_refused(group.run(*command), "--to")
assert group.id == old_id
print(said := group.must(*command, "--to", lake))
assert group.id != old_id and f"{group.dir}/servers" in said
assert os.path.exists(f"{group.dir}/replaced-1/authority")

group.renumbered = 5
for server in range(1, 6):
    shutil.rmtree(group.data(server))
    group.tune(server)
group.found()
refusal = group.query("van", *span)[1]
assert group.report("van", ["a4"], patience=60)
left, is_back = group.query("van", "--skip-lost"), group.report("stolen", ["x"], patience=5)
verdict(
    "--skip-lost" not in str(refusal) or left != (["a1", "a4"], 0) or is_back,
    f"the span of a2 and a3 gives {refusal!r}, the van has {left}, and the revoked van is acknowledged: {is_back}",
)
