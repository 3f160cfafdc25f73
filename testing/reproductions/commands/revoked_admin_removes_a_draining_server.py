"""Server 6 is drained for maintenance, and is cut off. The drain is cancelled, and an admin is revoked. That admin
removes server 6 at server 6, which must refuse. With --control it was never drained."""

import time

from group import verdict
from https import call
from rig import Rig, behind_proxies
from steps import CONTROL, need, say, until

g = behind_proxies(Rig([2, 2, 2])).found()
g.must("credential", "issue", "admin", "former")
if not CONTROL:
    g.must("drain", 6)
g.delay = lambda a, b: None if 6 in (a, b) else 0
time.sleep(5)
g.servers[6].send_signal(19)
say(g, "drain", 6, "--cancel")
need(say(g, "credential", "revoke", "former").returncode == 0, "revoke")
g.servers[6].send_signal(18)
time.sleep(5)
print(call(g, 6, f"{g.dir}/credentials/former.admin", "DELETE", "/v1/servers/6"))
g.delay = lambda a, b: 0
removed = until(lambda: call(g, 1, "admin", "GET", "/v1/directory")[1]["layout"]["removed"], 60)
g.kill(6), g.start(6), time.sleep(10)
own = call(g, 6, "admin", "GET", "/v1/health")
say(g, "status")
verdict(
    removed or own[0] != 200, f"server 1 lists as removed: {removed}; after a restart server 6 says {own}"
)
