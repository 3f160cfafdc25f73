"""Bug 1140. A van is erased while the clocks are two hours fast. They are set right. It then gives a new result, and is sent a
command. A restore from sound disks must keep both. With --control no clock is wrong."""

import os
import time

from group import need, verdict
from restore_rig import Fleet
from steps import CONTROL, say


def give_result(group, name):
    """Has the vehicle do a command. Returns its result, which files can be searched for."""
    if not os.path.exists(f"{group.dir}/credentials/dispatch.sender"):
        group.must("credential", "issue", "sender", "dispatch")
    result = "@@" + os.urandom(20).hex()
    group.must("command", "send", name, "--payload", "where are you?")
    group.must(
        "receive",
        name,
        "--to",
        group.addresses(min(group.servers))[0],
        "--exec",
        f"cat >/dev/null; printf {result}",
    )
    return result.encode()


g = Fleet([1] * 5, shim=True).found().with_archive()
g.enroll("van")
need(g.report("van", ["one"]), "ack")
g.dial("clock", 0 if CONTROL else 7200, *g.servers)
time.sleep(15)
give_result(g, "van")
g.must("erase", "van", "--yes")
g.dial("clock", 0, *g.servers)
time.sleep(15)
later = give_result(g, "van").decode()
g.must("command", "send", "van", "--payload", "unlock")
need(later in say(g, "command", "status", "van").stdout, "the later result")
g.await_backups()
g.must_restore()
box = say(g, "command", "status", "van").stdout
verdict(
    later not in box or "held" not in box,
    f"the later result is kept: {later in box}; the command is held: {'held' in box}",
)
