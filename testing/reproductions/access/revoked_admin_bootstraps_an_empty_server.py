"""An admin is revoked at every server. Later, reports are saved by servers 1 to 3 while 4 and 5 are down.
Then 2 and 3 stop, and 1 starts on an empty disk, which is one lost disk. Before it has met a peer, the
revoked admin calls /v1/bootstrap there. Servers 4 and 5 return, and then 2 and 3. Are the reports there?
Control: with `control` as the argument, nobody calls."""

import sys
import time

from group import Group, verdict
from https import call

group = Group([1] * 5).found()
group.must("enroll", "van")
group.must("credential", "issue", "admin", "eve")
group.must("credential", "revoke", "eve")
eve = "credentials/eve.admin"
assert call(group, 1, eve, "GET", "/v1/bootstrap")[0] in (0, 403)
assert group.send("van", ["one"], via=1)
group.kill(4, 5)
assert group.send("van", ["two", "three"], via=1)
group.kill(1, 2, 3)
group.forget_having_run(1)
group.restart_empty(1)
while call(group, 1, "admin", "GET", "/v1/health")[0] != 200:
    time.sleep(0.2)
print("another command:", call(group, 1, eve, "POST", "/v1/flush")[0])
if "control" not in sys.argv:
    status, offer = call(group, 1, eve, "GET", "/v1/bootstrap")
    print("bootstrap:", status, call(group, 1, eve, "POST", "/v1/bootstrap", offer)[0])
time.sleep(1)
group.start(4, 5)
time.sleep(12)
meanwhile = group.count_reports("van", via=4)
group.start(2, 3)
time.sleep(12)
afterwards = group.await_count("van", via=2)
verdict(
    meanwhile not in (None, 3) or afterwards != 3,
    f"3 reports were acknowledged; a query gave {meanwhile} with servers 2 and 3 away, and {afterwards} with all back; status is {group.status().get('condition')}",
)
