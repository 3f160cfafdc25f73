"""On 0.2.0, a van does a rollout's command, and 40 values of a setting push that out. The upgrade is then finalised.
The rollout's cancel must fail. That of a later one must succeed, though mailboxes have forgotten others since.
With `through`, the group first runs 0.3.0, under which the van's mailbox forgets more."""

import sys
from pathlib import Path

from group import Group, need, verdict
from previous_release import previous

group = Group([2, 2, 1], binary=previous(release="0.2.0")).found()


def rollout(key, *vans):
    file = Path(group.root, f"{key}.csv")
    file.write_text("\n".join(["name", *vans, ""]))
    return "--vehicles", file, "--key", key


def change_a_setting(van):
    for value in range(40):
        group.must("command", "send", van, "--setting", "route", "--payload", value)


group.must("credential", "issue", "sender", "dispatch")
for van in "abc":
    group.must("enroll", van)
group.must("command", "send", *rollout("first", "a", "b"), "--payload", "unlock")
need("unlock" in group.must("receive", "a", "--to", group.addresses(1)[0], "--patience", 60), "a result")
change_a_setting("a")
if "through" in sys.argv:
    group.install(previous(release="0.3.0"))
    group.await_health()
    group.must("upgrade", "--finalise", timeout=300)
    group.await_health()
    change_a_setting("a")
group.migrate()
group.must("status", "--wait")
change_a_setting("c")
group.must("command", "send", "b", "--key", "later", "--payload", "lock")
cancels = 2 * [rollout("first", "a", "b")] + [rollout("later", "b", "c")]
codes = [group.run("command", "cancel", *it).returncode for it in cancels]
verdict(codes != [1, 1, 0], f"the cancels exited {codes}")
