"""Every disk is lost. The operator has a copy of the authority's folder from before `bootstrap`, and runs that again.
The servers must refuse. New machines, with old copies of their folders, cannot. The operator gives that empty group the
old store. That must be refused, and a restore must then have every report."""

import shutil

from erasure_rig import lake_of, query, secrets, send
from group import is_refused, verdict
from stores_rig import Fleet

group = Fleet()
copy = shutil.copytree(f"{group.dir}/authority", f"{group.root}/copy")
group.found().enroll("van")
sent = send(group, "van", secrets(5))
group.lake = lake_of(group)
group.await_archived()
group.must("revoke", "van")  # It waits for a backup.

group.restart_empty(*group.servers)
shutil.copytree(copy, f"{group.dir}/authority", dirs_exist_ok=True)
if not is_refused(group.run("bootstrap"), "has run before"):
    verdict(True, "servers that had run were founded again, as an empty group")
group.kill(*(servers := list(group.servers)))
group.forget_having_run(*servers)
group.restart_empty(*servers)
group.must("bootstrap")
group.await_health()
if not is_refused(group.run("archive", "set", group.lake, "--after", "1s", "--yes"), "a second time"):
    verdict(True, "the empty group has taken the store that has the only copy of the lost one's reports")
group.must_restore(disks=[])
verdict(query(group, "van") != sent, "it was refused, and a restore has every report")
