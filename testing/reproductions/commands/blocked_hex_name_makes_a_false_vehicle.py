"""A vehicle's name is sixteen hexadecimal digits, as an EUI-64 is. It is blocked before the group knows it, and later
let in with a new key. Commands that are given its name must then act on it.

admin: the later commands are run from a folder that does not list it.
control: the name has one more digit."""

import sys
from functools import partial
from types import SimpleNamespace

from group import verdict
from restore_rig import Fleet

name = "0004a30b001c0530" + ("1" if "control" in sys.argv else "")
group = Fleet([1] * 5).found()
admins = group.copy_folder("admins")
said = group.must("enroll", name, "--home", "s1", "--api", f"{group.net}.99:1")
session = said.split("session ")[1][:16]
group.run_from(admins, "revoke", name, "--unregistered")
group.run_from(group.dir, "register")
by_name = group.run_from(group.dir, "enroll", name, "--replace").returncode
if by_name:
    group.must("enroll", session, "--replace")
assert group.report(name, ["a", "b"])
if "admin" in sys.argv:
    own, group.dir = group.dir, admins
    group.report = partial(group.report, home=SimpleNamespace(dir=own))
read = group.query(name)
group.run_from(group.dir, "erase", name, "--yes")
left = group.query(session)
revoked = group.run_from(group.dir, "revoke", name).returncode
is_saved = group.report(name, ["forged"], patience=8)
verdict(
    by_name or read != (["a", "b"], 0) or left[0] or is_saved,
    f"`enroll --replace` exited {by_name}; a query gives {read}; `erase` left {left[0]}; "
    f"`revoke` exited {revoked}, and the van is then acknowledged: {is_saved}",
)
