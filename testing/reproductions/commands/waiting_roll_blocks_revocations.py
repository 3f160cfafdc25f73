"""One of six servers is down. `root roll` waits for that server, and the operator gives up.
`credential revoke`, `enroll` and `enroll --replace` must still work. With --control none is down."""

from group import verdict
from machines import Machines
from steps import CONTROL

g = Machines([2, 2, 2]).found()
g.do("enroll", "van", most=0)
if not CONTROL:
    g.kill(6)
g.say("root", "roll", f"{g.dir}/successor/root-1.key", timeout=20)
each = (
    ("credential", "revoke", "analyst"),
    ("enroll", "cab"),
    ("enroll", "van", "--replace", "--yes"),
    ("rekey", "--fresh"),
)
failed = [" ".join(it) for it in each if g.say(*it, timeout=240).returncode]
verdict(failed, f"these fail: {failed}")
