"""Bug 1061. A group is restored from early copies of its disks, and later copies are inspected. An erasure that came after both
is only in the operator's list of endings. The file must leave out that vehicle's reports, and have the other's."""

import os
import subprocess as sp

from group import need, verdict
from left_behind import reports_named_by
from sources_rig import Group, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
group = Group([1] * 5).found()
for van in (vans := ("kept", "erased")):
    group.enroll(van)


def report_and_copy(age):
    for van in vans:
        need(group.report(van, [age], patience=90), "an ack")
    copies = {it: f"{group.root}/{age}{it}" for it in group.servers}
    with group.paused():
        for server, copy in copies.items():
            sp.run(["cp", "-a", group.data(server), copy], check=True)
    return list(copies.values())


early, late = report_and_copy("early"), report_and_copy("late")
group.must("erase", "erased", "--yes")
group.must_restore("--revoked", "/dev/null", disks=early)
written = reports_named_by(say(group, "inspect", "--left-behind", *late))
verdict(written != [("kept", "late")], f"the later copies give {written}")
