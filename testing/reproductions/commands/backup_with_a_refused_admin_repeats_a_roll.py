"""A backup of the whole folder repeats a roll, after its admin has been replaced as the guide says.
`root roll` took the refusal for a group that is out of reach, and named another successor."""

import os

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.enroll("van")
old, rescue = group.copy_folder("backup"), f"{group.root}/rescue"
roll = ("root", "roll", f"{group.dir}/successor/root-1.key")
group.must(*roll)
group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")

error = group.run_from(old, *roll).stderr
if os.path.exists(f"{old}/successor/root-2.key"):
    verdict(True, "the backup named another successor")

assert "--next" in error
roll += ("--next", f"{group.dir}/successor/root-2.key")
assert "credential issue admin" in group.run_from(old, *roll).stderr
assert not group.run_from(old, "credential", "issue", "admin", "rescue", "--out", rescue).returncode
assert not group.run_from(old, *roll, "--credentials", rescue).returncode
verdict(not group.report("van", ["a"], patience=25), "the backup named the same successor")
