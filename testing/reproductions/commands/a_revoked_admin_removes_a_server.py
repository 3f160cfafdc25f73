"""An admin's credential is revoked while server 6 is cut off. It then removes server 5 at server 6, and
the removal spreads when the link heals. With --control server 6 is cut off only after the revocation."""

import time

from group import verdict
from https import call
from rig import Rig, behind_proxies
from steps import CONTROL, need, say, until

g = behind_proxies(Rig([2, 2, 2])).found()
g.must("credential", "issue", "admin", "former")
former, cut = f"{g.dir}/credentials/former.admin", lambda a, b: None if 6 in (a, b) else 0
if not CONTROL:
    g.delay = cut
    need(until(lambda: call(g, 6, "admin", "GET", "/v1/server")[1]["health"] != "healthy", 120), "the cut")
    g.servers[6].send_signal(19)
need(say(g, "credential", "revoke", "former").returncode == 0, "revoke")
g.delay = cut
g.servers[6].send_signal(18)
time.sleep(1)
print(call(g, 6, former, "DELETE", "/v1/servers/5"))
g.delay = lambda a, b: 0
removed = until(lambda: call(g, 1, "admin", "GET", "/v1/directory")[1]["layout"]["removed"], 20)
verdict(removed, f"server 1 lists as removed: {removed}")
