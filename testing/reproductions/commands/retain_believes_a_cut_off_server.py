"""Server 1 is cut off from its peers while retention is set. `retain` must not then say that reports are kept for ever,
whether or not the other servers answer it."""

from group import verdict
from rig import Rig, behind_proxies
from steps import say

g = behind_proxies(Rig([2, 2, 1])).found()
g.delay = lambda a, b: None if 1 in (a, b) else 0
g.must("retain", "30days", "--yes", "--server", 3, timeout=300)
among_all = say(g, "retain")
g.kill(2, 3, 4, 5)
alone = say(g, "retain")
verdict(
    "30" not in among_all.stdout or alone.returncode != 1,
    f"it says {among_all.stdout!r}, and then {alone.stdout!r}",
)
