"""Server 1, which commands ask first, has an empty disk, and can reach the operator but not its peers. A change to
one setting must not put the others back to their defaults."""

import shutil

from group import verdict
from restore_rig import Fleet, wait_for
from rig import behind_proxies

group = behind_proxies(Fleet([1] * 5)).found()
group.must("quota", "--backlog", 777), group.must("autosplit", "off")
group.kill(1)
shutil.rmtree(group.data(1))
group.delay = lambda a, b: None if 1 in (a, b) else 0
group.start(1)
wait_for("server 1", lambda: group.run("status", "--server", 1).stdout)
quota = group.must("quota", "--reports-per-s", 50)
autosplit = group.must("autosplit", "--min-reports-per-s", 9000)
verdict("777" not in quota or "only when you run" not in autosplit, repr(quota + autosplit))
