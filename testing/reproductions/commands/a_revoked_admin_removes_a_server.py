"""An admin's credential is revoked while server 6 is cut off. It then removes server 5 at server 6, and
the removal spreads when the link heals. With --control server 6 is cut off only after the revocation.
With `two-sites` it still reaches server 7, which is in another site."""

import sys
import time

from group import verdict
from https import call
from rig import Rig, behind_proxies
from steps import CONTROL, need, say, until

apart = [6, 7] if "two-sites" in sys.argv else [6]
g = behind_proxies(Rig([2, 2, 2] + [1] * (len(apart) - 1))).found()
g.must("credential", "issue", "admin", "former")
former, cut = f"{g.dir}/credentials/former.admin", lambda a, b: None if (a in apart) != (b in apart) else 0
if not CONTROL:
    g.delay = cut
    need(until(lambda: call(g, 6, "admin", "GET", "/v1/server")[1]["health"] != "healthy", 120), "the cut")
    for server in apart:
        g.servers[server].send_signal(19)
need(say(g, "credential", "revoke", "former").returncode == 0, "revoke")
g.delay = cut
for server in apart:
    g.servers[server].send_signal(18)
time.sleep(1)
until(lambda: call(g, 6, former, "DELETE", "/v1/servers/5")[0] == 200, 10 if len(apart) == 1 else 120)
g.delay = lambda a, b: 0
listed = lambda: call(g, 1, "admin", "GET", "/v1/directory")[1]["layout"]["removed"]
removed = until(listed, 20 if len(apart) == 1 else 120)
verdict(removed, f"server 1 lists as removed: {removed}")
