"""Three of a shard's machines lose their disks. Two are removed, and added again as new servers at their old
addresses. `unsafe-recover` must not take the new servers for the lost ones."""

import subprocess as sp

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

group = Fleet([2] * 5).found()
vans = [f"van{n}" for n in range(8)]
for van in vans:
    group.enroll(van)
    assert group.report(van, ["a"], patience=60)
*removed, third = lost = [1, 3, 5]  # The control group is on the even servers.
group.power_off(*lost)
for server in removed:
    # It goes on to wait for a repair that cannot be made.
    with sp.Popen(group.command("remove", server, "--yes"), stdout=sp.PIPE, text=True) as removal:
        assert any(line.startswith("waiting for repair") for line in removal.stdout)
        removal.kill()
for server in removed:
    group.count += 1
    group.must("add", "--site", f"s{(server + 1) // 2}", "--listen", ",".join(group.addresses(server)))
    group.tune(group.count)
    group.start(group.count)

said = []


def has_answered():
    said.append(group.run_from(group.dir, "unsafe-recover", third, "--yes", timeout=300))
    return said[-1].returncode == 0 or "still running" in said[-1].stderr


# It refuses until the new servers have started, and have the directory.
until(has_answered, 120, "unsafe-recover")
is_recovered = said[-1].returncode == 0 and all(group.report(van, ["b"], patience=60) for van in vans)
verdict(not is_recovered, f"unsafe-recover exits {said[-1].returncode}: {said[-1].stderr[-200:]!r}")
