"""Bug 1131. A group is restored twice. The first is bootstrapped and replaces its root, so the second cannot stop it. The second's
`bootstrap --yes` must refuse, and its advice must work. With `abandon` the second is made later, by --abandon-later-group.
With `paused` no backup shows the new root."""

import os
import sys

from group import is_refused, need, verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.enroll("van")
old.await_backups()
old.lose_every_disk()
first = Restored(old)
second = None if "abandon" in sys.argv else Restored(old)
first.found()
if "paused" in sys.argv:
    first.must("archive", "pause")
first.must("root", "roll", f"{old.dir}/successor/root-1.key")
if "paused" not in sys.argv:
    first.await_backups()
second = second or Restored(old, "--abandon-later-group", "--despite-running", "--group", old.id)
need(not second.said.returncode, second.said)
for server in (servers := range(6, 11)):
    second.tune(server)
second.start(*servers)
if not is_refused(second.run("bootstrap", "--yes"), "has replaced its root"):
    verdict(True, "the second was bootstrapped beside a group that it cannot stop")

first.kill(*servers)
os.rename(f"{old.lake}/group-{first.id}", f"{old.root}/abandoned")
second.must("bootstrap", "--yes")
second.await_health()
verdict(False, "the second refused until the first was gone")
