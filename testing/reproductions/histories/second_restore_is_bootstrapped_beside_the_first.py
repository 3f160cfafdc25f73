"""Bugs 885 and 757. One group is restored twice into one store. Once the first is bootstrapped, the second's `bootstrap` must
ask, both before and after the first has a backup. If the operator agrees, the first must stop serving."""

import shutil

from group import is_refused, verdict
from restore_rig import Fleet, Restored, wait_for

old = Fleet([1] * 5).found().with_archive()
old.await_backups()
old.lose_every_disk()
first, second = Restored(old), Restored(old)
servers = range(6, 11)
for group in first, second:
    for server in servers:
        group.tune(server)
    group.start(*servers)


def check_asks(when):
    if not is_refused(second.run("bootstrap", input=""), f"has run, as group {first.id}"):
        verdict(True, f"the second was bootstrapped unasked {when}")


first.must("bootstrap")
first.kill(*servers)
shutil.rmtree(f"{old.lake}/group-{first.id}/backups", ignore_errors=True)
check_asks("before the first had a backup")
first.start(*servers)
first.await_health()
first.await_backups()
check_asks("after the first had backups")

second.must("bootstrap", "--yes")
second.await_health()
wait_for("the first to stop", lambda: "restored already" in first.run("status").stdout, 120)
verdict(False, "the second asked, and then took the first's place")
