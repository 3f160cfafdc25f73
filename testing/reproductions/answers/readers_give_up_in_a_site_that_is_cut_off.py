"""The first site, of four servers, is cut off from its peers, and the rest of the group acknowledges reports.
Commands ask "any that answers", so they must read at the other sites. The control cuts off the last site instead."""

import time

from group import Group, need, verdict
from rig import behind_proxies
from sources_rig import CONTROL, say

g = behind_proxies(Group([4, 2, 2])).found()
g.must("enroll", "van", "--home", "s2")
site = {7, 8} if CONTROL else {1, 2, 3, 4}
g.delay = lambda a, b: None if (a in site) != (b in site) else 0
time.sleep(10)
need(g.send("van", range(3), via=5), "acks")
need(say(g, "export", f"{g.root}/all", "--server", 5).returncode == 0, "an export at a sound server")
commands = [("query", "van"), ("export", f"{g.root}/all"), ("feed",), ("vehicles",), ("query", "van")]
failed = [it[0] for it in commands if say(g, *it).returncode]
verdict(failed, f"with every shard in service, these fail: {failed}")
