"""A restore in place loses a site, which is not added again. Its van is still in the authority's list. The root key is
then replaced, and `root retire` must end the old one. `register` must register the other vans.

control: the van's home is an older site."""

import sys

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("van", "s2" if "control" in sys.argv else "s6")
group.await_backups()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
group.await_health()
group.must("enroll", "cab", "--home", "s1", "--api", f"{group.net}.99:1")
registered = group.run_from(group.dir, "register")
is_named = "control" in sys.argv or "the rest are registered" in registered.stderr
group.must("root", "roll", f"{group.dir}/successor/root-1.key")
group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
for server in group.copied:
    group.must("credential", "issue", "server", server, "--yes")
    group.kill(server), group.start(server), group.await_health()
retired = group.run_from(group.dir, "root", "retire", "--stolen", "--yes")
verdict(
    retired.returncode != 0 or not is_named,
    f"`register` exited {registered.returncode}, and `root retire` {retired.returncode}",
)
