"""Bug 1748. One group is restored twice, the second time from a copy of the folder that has rolled its root. The first has no backup
yet. The second's `bootstrap` must see it all the same."""

import shutil

from group import is_refused, need, verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.await_backups()
old.lose_every_disk()
copy, first = old.copy_folder("copy"), Restored(old)
old.dir = copy
old.run("root", "roll", f"{copy}/successor/root-1.key", "--yes")
need(not (second := Restored(old, "--trust-earlier-backups")).said.returncode, second.said)
first.found()
for server in (servers := range(6, 11)):
    second.tune(server)
second.start(*servers)
with first.paused():
    shutil.rmtree(f"{old.lake}/group-{first.id}/backups", ignore_errors=True)
    asks = is_refused(second.run("bootstrap", input=""), "another restore has run")
verdict(not asks, f"the second asks first: {asks}")
