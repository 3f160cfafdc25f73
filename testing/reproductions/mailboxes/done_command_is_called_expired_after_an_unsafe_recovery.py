"""P311: a command that is `expired` "was never offered". P223: after an unsafe recovery, pending commands are held.

Two of five servers are cut off, and meanwhile a van carries out a command. The other three are then lost for good. The
command's expiry passes before the operator has run `unsafe-recover`. Its sender is then told that it is `expired`, and
that it cannot have arrived.

With --control it expires just after the recovery. It is then `abandoned`, and may have arrived.
"""

import json
import shutil
import subprocess as sp
import sys
import time

from group import need, verdict, wait_for
from rig import Rig, behind_proxies

control, group = "--control" in sys.argv, behind_proxies(Rig([2, 2, 1])).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van", "--home", "s1")
life_s = 45 if control else 15
group.must(
    "command", "send", "van", "--key", "order-17", "--payload", "DROP THE LOAD", "--expires", f"{life_s}s"
)
expires = time.monotonic() + life_s
group.await_caught_up()

group.delay = lambda a, b: 0 if (a <= 3) == (b <= 3) else None
time.sleep(2)
done = group.run("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat >&2; echo dropped")
need(done.returncode == 0 and "DROP THE LOAD" in done.stderr, f"the van does not do it: {done}")
group.power_off(1, 2, 3)
for server in 1, 2, 3:
    shutil.rmtree(group.data(server))
group.delay = lambda a, b: 0
time.sleep(0 if control else max(0, expires + 2 - time.monotonic()))

recovery = sp.Popen(group.command("unsafe-recover", 1, 2, 3, "--yes"), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
wait_for("the recovery", lambda: 1 not in [it["id"] for it in group.status().get("servers", [{"id": 1}])])
for site in "s1", "s1", "s2":
    group.add(site)
need(recovery.wait(120) == 0, "the recovery fails")
need(not control or time.monotonic() < expires, "the recovery took too long for the control")
time.sleep(max(0, expires + 2 - time.monotonic()))

told = json.loads(group.must("command", "status", "van", "--key", "order-17", "--json"))
verdict(
    not told["may_have_arrived"],
    f"a command that the van has done is `{told['state']}`, with may_have_arrived {told['may_have_arrived']}",
)
