"""A group is restored, and the result runs. A copy of the old folder rolls its root twice, and restores the old group again with
--abandon-later-group. The rival cannot check that root's note, and so goes on serving. `bootstrap` must refuse."""

from group import is_refused, need, verdict
from restore_rig import Fleet, Restored
from sources_rig import say

old = Fleet([1] * 5).found().with_archive()
old.await_backups()
old.lose_every_disk()
copy = old.copy_folder("copy")
Restored(old).found()
old.dir = copy
say(old, "root", "roll", f"{copy}/successor/root-1.key", "--yes")
any_key = f"{Fleet([1] * 5).dir}/successor/root-1.key"
say(old, "root", "roll", f"{copy}/successor/root-2.key", "--next", any_key, "--yes")
second = Restored(
    old, "--trust-earlier-backups", "--group", old.id, "--abandon-later-group", "--despite-running"
)
need(not second.said.returncode, second.said)
for server in (servers := range(6, 11)):
    second.tune(server)
second.start(*servers)
refuses = is_refused(say(second, "bootstrap", input=""), "has never heard of this folder's root")
verdict(not refuses, f"`bootstrap` refuses: {refuses}")
