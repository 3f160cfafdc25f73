"""Bug 3144. Two vans of distant sites are revoked and erased. An unsafe recovery gives the list of endings to the first one's
shard. A second recovery, in which only the other's shard loses replicas, must end too."""

import os
import subprocess as sp

from group import need, verdict, wait_for
from sources_rig import Group, begin_unsafe_recovery

os.environ.pop("WRENFIELD_ENDINGS", None)
g, vans = Group([1] * 8).found(), {"first": "s1", "last": "s8"}
for van, home in vans.items():
    g.enroll(van, home)
    need(g.report(van, ["private"], patience=60), "an ack")
    g.must("revoke", van)
    g.must("erase", van, "--yes")

for lost, spared in ((1, 2, 3), 7), ((6, 7, 8), 0):
    is_home = lambda lost=lost, spared=spared: len(set(g.holders(spared)) & set(lost)) < 3
    wait_for(f"shard {spared} to be back on its nearest sites", is_home, 300)
    g.await_health()
    g.power_off(*lost)
    recovery, log = begin_unsafe_recovery(g, lost)
    for server in lost:
        g.add(f"s{server}")
    wait_for("repair", lambda: g.status().get("condition") == "healthy", 300)
    try:
        need(recovery.wait(120) == 0, open(log).read())
    except sp.TimeoutExpired:
        verdict(True, f"the group is healthy, and the command is {open(log).readlines()[-1]}")
found = {van: g.query(van, "--skip-lost") for van in vans}
verdict(any(it != ([], 0) for it in found.values()), f"both recoveries have ended, and the vans have {found}")
