"""A copy of the whole folder is from before two replacements of the root, so it trusts no certificate that the servers
have. Commands must not take the group to be out of reach, and write over a key that works."""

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
verdict(not works, f"`credential issue` exited {done.returncode}, and the reader's key works: {works}")
