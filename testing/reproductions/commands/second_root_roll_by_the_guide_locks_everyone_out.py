"""Replaces the root key twice, by the six steps of docs/access.md, with each server on its own machine.

A server reads root.pem only when it starts. Step 4 restarts it with the old root.pem, and step 6 copies the new one with
no restart. So the running servers never trust the next successor. The second `root roll` exits 0, and so does step 3,
which ends the admin's key and overwrites it with one that no server trusts. After that `status`, `query`, `revoke` and
`credential issue` all fail, so step 4 is impossible.

The guide now copies root.pem in step 4, and then the second roll must work. With --late it is copied only in step 6, and
the second roll must be refused until the servers have been restarted.
"""

import sys

from group import is_refused, verdict
from machines import Machines

g = Machines([2, 2, 1]).found()
servers = range(1, 6)
g.do("enroll", "van", most=0)
if not g.send("van", ["hello"], via=1):
    sys.exit("set-up failed: send")


def roll_by_the_guide(number):
    """Steps 1 to 3. Whether each command succeeded."""
    steps = [("root", "roll", f"{g.dir}/successor/root-{number}.key")]
    for role, name in ("reader", "analyst"), ("admin", "operator"):
        steps.append(("credential", "issue", role, name, "--replace", "--out", f"{g.dir}/{role}"))
    return all(g.say(*step, most=100).returncode == 0 for step in steps)


def finish_by_the_guide():
    """Steps 4 to 6."""
    for server in servers:
        g.do("credential", "issue", "server", server, most=0)
        g.copy_to(server, "key.pem", "cert.pem", *([] if "--late" in sys.argv else ["root.pem"]))
        g.restart(server)
        g.do("status", "--wait", most=0)
    g.do("root", "retire", most=200)
    for server in servers:
        g.copy_to(server, "root.pem", "revoked.txt")


if not roll_by_the_guide(1):
    sys.exit("set-up failed: the first roll")
finish_by_the_guide()
second = "root", "roll", f"{g.dir}/successor/root-2.key"
if "--late" in sys.argv and is_refused(g.say(*second), "is not yet trusted by"):
    for server in servers:
        g.restart(server)
        g.do("status", "--wait", most=0)
g.do("status", "--wait", most=0)

went_on = roll_by_the_guide(2)
tries = [
    ("status",),
    ("query", "van"),
    ("query", "van", "--credentials", f"{g.dir}/reader"),
    ("revoke", "van"),
]
failed = [it[0] for it in tries if g.say(*it, most=250).returncode == 1]
if failed:
    g.say("credential", "issue", "server", 1, most=500)
verdict(
    failed or not went_on,
    f"the second roll and its step 3 {'exited 0' if went_on else 'were refused'}, and then {len(failed)} of {len(tries)} "
    "commands were refused by every server",
)
