"""A copy of the whole folder is from before two replacements of the root, so it trusts no certificate that the servers
have. Commands must not take the group to be out of reach, and write over a key that works."""

import shutil
from itertools import pairwise

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
old = group.copy_folder("backup")
for n in 1, 2:
    group.must("root", "roll", f"{group.dir}/successor/root-{n}.key")
    group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
    group.must("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")
    for server in range(1, 6):
        group.must("credential", "issue", "server", server, "--yes")
        group.kill(server)
        group.start(server)
        group.await_health()
    group.must("root", "retire")
billing = f"{group.root}/billing"
group.must("credential", "issue", "reader", "billing", "--out", billing)
group.must("vehicles", "--credentials", billing)

done = group.run_from(old, "credential", "issue", "reader", "billing", "--out", billing)
works = not group.run("vehicles", "--credentials", billing).returncode
if not works or "root roll" not in done.stderr:
    verdict(True, f"`credential issue` exited {done.returncode}, and the reader's key works: {works}")

# One server that is down must not hide the rest.
group.kill(5)
keys = [f"{group.dir}/successor/root-{n}.key" for n in (1, 2, 3)]
for command in ("enroll", "van"), ("root", "roll", keys[0]):
    if "no root that this folder knows" not in group.run_from(old, *command).stderr:
        verdict(True, f"{command} did not stop")
group.start(5)
group.await_health()

# The two ways on.
elsewhere = group.run_from(shutil.copytree(old, f"{old}-2"), "enroll", "van", "--api", "127.0.0.1:1")
assert not elsewhere.returncode
rescue = f"{group.root}/rescue"
for key, successor in pairwise(keys):
    group.run_from(old, "root", "roll", key, "--next", successor, "--yes")
assert not group.run_from(old, "credential", "issue", "admin", "rescue", "--out", rescue).returncode
for command in [
    ("root", "roll", keys[1], "--next", keys[2]),
    ("credential", "issue", "reader", "billing", "--replace", "--out", billing),
]:
    assert not group.run_from(old, *command, "--credentials", rescue).returncode
works = not group.run("vehicles", "--credentials", billing).returncode
verdict(not works, f"every command stopped, and after the rolls the folder makes a key that works: {works}")
