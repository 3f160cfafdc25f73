"""A copy of the whole folder is from before the admin was replaced, so the group refuses its admin. `credential
issue` and `enroll` read the group as a visitor, and must not then make keys that contradict what they read.

With `control`, they are given the admin that works."""

import sys

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
old = group.copy_folder("backup")
group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
for name in "billing", "gone":
    group.must("credential", "issue", "reader", name, "--out", f"{group.root}/{name}")
group.must("credential", "issue", "reader", "billing", "--replace", "--out", f"{group.root}/billing")
group.must("credential", "revoke", "gone")
group.enroll("van")
assert group.report("van", ["a"])
options = ["--credentials", f"{group.dir}/admin"] if "control" in sys.argv else []


def works(name):
    return not group.run("vehicles", "--credentials", f"{group.root}/{name}").returncode


assert works("billing")
wrong = []
for name in "gone", "billing":
    done = group.run_from(
        old, "credential", "issue", "reader", name, "--out", f"{group.root}/{name}", *options
    )
    if not done.returncode and not works(name):
        wrong.append(f"the key of {name} is refused, though the command exited 0")
if not works("billing"):
    wrong.append("the working key of billing was written over")
if not group.run_from(old, "enroll", "van", "--home", "s1", *options).returncode:
    to = group.addresses(1)[0]
    if group.run_from(old, "send", "van", "--to", to, "--patience", 8, input="b\n").returncode:
        wrong.append("`enroll` exited 0 with a key that is refused")
verdict(bool(wrong), str(wrong or "every key that was made works"))
