"""A site is added after a cold copy was taken. A vehicle of that site is stolen and revoked, and that
reaches the archive's backups. The group goes back to the copy with `restore --disk`, which says that
it takes revocations from the archive, and the operator repeats the `add`, as docs/disaster-recovery.md
says to. The site gets the same prefix again, and the stolen vehicle can save reports.

Control: a vehicle of an old site that was enrolled and revoked at the same moments stays revoked."""

import os
import shutil
import subprocess as sp
import time

from group import verdict
from rig import Rig

group, old = Rig([1] * 5).found(), range(1, 6)
os.mkdir(lake := f"{group.root}/lake")
group.must("archive", "set", lake, "--after", "2s")
time.sleep(4)
group.power_off(*old)
for server in old:
    sp.run(["cp", "-a", group.data(server), f"{group.root}/copy{server}"], check=True)
group.start(*old)
group.await_health()


def add_site(server):
    added = group.run(
        "add", "--site", "far", "--location", "9.0,0.0", "--listen", ",".join(group.addresses(server))
    )
    print(*added.stdout.splitlines()[1:], added.stderr)
    group.tune(server)
    group.start(server)
    group.must("add", "--resume", server)


add_site(6)
for van, home in (("cab", "far"), ("control", "s1")):
    print(group.must("enroll", van, "--home", home).splitlines()[0])
    assert group.send(van, ["before"], 1)
    group.must("revoke", van)
time.sleep(8)

group.power_off(*old, 6)
for server in old:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.start(*old)
time.sleep(3)
shutil.rmtree(group.data(6))
group.must_restore("--from", lake)


def is_served(van):
    group.send(van, ["after"], 1, patience=15)  # it may say that it was renumbered
    return "after" in group.run("query", van).stdout


assert not is_served("control")
verdict(
    served := is_served("cab"),
    f"the revoked vehicle of the site that was added after the copy {'saves reports again' if served else 'is still refused'}",
)
