"""A backup of the whole folder is from before a root was retired, so the group refuses its admin. Commands
took that for a group that is out of reach. They made keys that were refused, and wrote over one that
worked. With `restart` the servers have since restarted, and refuse that admin in the TLS handshake.
With `again` the root has been replaced a second time. With `alone` too, only one server is running."""

import sys

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
old = group.copy_folder("backup")
roll = ("root", "roll", f"{group.dir}/successor/root-1.key")
reader = ("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")
group.must(*roll)
group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
group.must(*reader)
for server in range(1, 6):
    group.must("credential", "issue", "server", server, "--yes")
    group.kill(server)
    group.start(server)
    group.await_health()
group.must("root", "retire")
second = ("root", "roll", f"{group.dir}/successor/root-2.key", "--next", f"{group.root}/third.key")
if "again" in sys.argv:
    group.must(*second)
if "restart" in sys.argv:
    group.stop()
    group.start(1, 2, 3, 4, 5)
    group.await_health()
if "alone" in sys.argv:
    for server in (1, 2, 4, 5):
        group.kill(server)

wrong, rescue = [], f"{group.root}/rescue"
admin = ("credential", "issue", "admin", "rescue", "--out", rescue)
for command in [("credential", "issue", "reader", "billing"), reader, admin, ("enroll", "van")]:
    done = group.run_from(old, *command)
    if not done.returncode or "root roll" not in done.stderr:
        wrong.append(" ".join(command[:4]))
if "alone" in sys.argv:
    verdict(bool(wrong), f"commands that took the refusal for silence: {wrong}")
if group.run("vehicles", "--credentials", f"{group.dir}/reader").returncode:
    wrong.append("a working key was written over")
if wrong:
    verdict(True, str(wrong))

# Each error's way on.
assert "--next" in group.run_from(old, *roll).stderr
roll += ("--next", f"{group.dir}/successor/root-2.key")
if "again" in sys.argv:
    if "replaced again" not in group.run_from(old, *roll).stderr:
        verdict(True, "the folder is not led on to the second roll")
    roll = second
assert "credential issue admin" in group.run_from(old, *roll).stderr
assert not group.run_from(old, *admin).returncode
for command in [roll, reader, ("enroll", "van")]:
    assert not group.run_from(old, *command, "--credentials", rescue).returncode
group.must("vehicles", "--credentials", f"{group.dir}/reader")
sent = group.run_from(old, "send", "van", "--to", group.addresses(1)[0], "--patience", 25, input="a\n")
verdict(sent.returncode, "every command stopped, and named a way on")
