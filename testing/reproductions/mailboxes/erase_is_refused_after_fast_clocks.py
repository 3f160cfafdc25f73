"""Bug 1140. A van gives a result while the servers' clocks are two hours fast. They are set right, and `erase` must work.

With `one`, only the clock of server 1 is wrong: ten minutes slow.
"""

import sys
import time

from group import need, verdict
from restore_rig import Fleet
from steps import say

group = Fleet([1] * 5, shim=True).found()
group.enroll("van")
need(group.report("van", ["one"]), "ack")
if "one" not in sys.argv:
    group.dial("clock", 7200, *group.servers)
    time.sleep(15)
group.must("credential", "issue", "sender", "dispatch")
group.must("command", "send", "van", "--payload", "where are you?")
group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat >/dev/null; printf at-the-depot")
group.dial("clock", 0, *group.servers)
if "one" in sys.argv:
    group.dial("clock", -600, 1)
time.sleep(15)
first, second = (say(group, "erase", "van", "--yes") for _ in range(2))
is_erased = "erased 1 result" in first.stdout and "erased 1 result" not in second.stdout
verdict(
    bool(first.returncode or second.returncode or not is_erased),
    f"erase exited {first.returncode}, then {second.returncode}",
)
