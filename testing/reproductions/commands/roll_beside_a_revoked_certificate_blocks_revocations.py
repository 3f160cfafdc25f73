"""One of six servers still runs with a certificate that has been replaced. `root roll` waits for that server,
and the operator gives up. `credential revoke` and `enroll` must still work. With --control that server is down."""

from group import need, verdict
from machines import Machines
from steps import CONTROL

g = Machines([2, 2, 2]).found()
g.do("credential", "issue", "server", 6, "--replace", "--yes")
if CONTROL:
    g.kill(6)
roll = g.say("root", "roll", f"{g.dir}/successor/root-1.key", timeout=20)
need("server 6" in roll.stderr, "the roll does not name server 6")
each = ("credential", "revoke", "analyst"), ("enroll", "cab")
failed = [" ".join(it) for it in each if g.say(*it, timeout=240).returncode]
verdict(failed, f"these fail: {failed}")
