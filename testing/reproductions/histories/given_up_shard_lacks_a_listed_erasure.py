"""Bug 3142. A van's archived report is erased while the store is away, so that only its shard and the list of endings know.
All five replicas are then lost. The shard begins again from its backup, so `unsafe-recover` must repeat the erasure (bug 3146)."""

import os
import subprocess as sp

from group import need, verdict, wait_for
from sources_rig import Group, begin_unsafe_recovery, mount, say, unmount

os.environ.pop("WRENFIELD_ENDINGS", None)
g = Group([1] * 10).found().with_archive()
g.enroll("van")
need(g.report("van", ["private"], patience=60), "an ack")
g.await_archived()
lost, listed = g.holders(0), f"{g.dir}/endings.jsonl"
with g.paused():
    unmount(g.lake)
g.commands.append(erase := sp.Popen(g.command("erase", "van", "--yes")))
wait_for("the entry", lambda: os.path.exists(listed) and open(listed).read().endswith("}\n"))
erase.kill()
g.power_off(*lost)
mount(g.lake)

recovery, log = begin_unsafe_recovery(g, lost)
for server in lost:
    g.add(f"s{server}")
code, said = recovery.wait(300), open(log).read()
print(said)
if code or g.query("van", "--skip-lost") != ([], 0):
    verdict(True, f"the erased report is back, or the recovery has failed: it exits {code}")
need("erased 1 of the reports of van again" in said, "the backup has the erasure")
found = g.query("van", "--skip-lost"), say(g, "unsafe-recover", "--repeat-endings").returncode
verdict(found != (([], 0), 0), f"a query and a second check give {found}")
