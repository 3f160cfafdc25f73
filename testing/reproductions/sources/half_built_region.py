"""A group of one region is restored with a plan that also has servers in a second, as if the disaster had come while that
was being added. The region must get its shards once it has five servers.

With no argument it has all five, and `add --resume` is run. With `half` it has three, and two more are added."""

import os
import sys

from group import verdict
from sources_rig import Group, say
from stores_rig import Fleet as WithRegions


class Regional(Group, WithRegions):
    pass


group = Regional([2, 2, 1], regions=["eu"] * 3).found()
group.enroll("van")
group.report("van", ["before"]) or sys.exit("set-up failed: no ack")
sites = ["s4", "s5", "s6", "s4", "s5"]
planned = 3 if "half" in sys.argv else 5
with open(path := f"{group.root}/plan.toml", "a") as plan:
    for nth in 4, 5, 6:
        plan.write(f'\n[[site]]\nname = "s{nth}"\nlocation = [{nth}.0, 0.0]\nregion = "us"\n')
    for server, site in enumerate(sites[:planned], 6):
        vehicles, peers, api = group.addresses(server)
        plan.write(f'[[server]]\nsite = "{site}"\ndata_dir = "{group.data(server)}"\n')
        plan.write(f'listen = {{ vehicles = "{vehicles}", peers = "{peers}", api = "{api}" }}\n')
os.mkdir(lake := f"{group.root}/lake")
if group.restore("--plan", path, "--to", f"eu={lake}", "--revoked", "/dev/null").returncode:
    verdict(True, "the restore is refused")
for site in sites[planned:]:
    group.add(site)
say(group, "add", "--resume", group.renumbered + group.count, timeout=300).check_returncode()
is_served = say(group, "enroll", "truck", "--home", "s4").returncode == 0 and group.report("truck", ["after"])
verdict(
    not is_served or group.query("van")[0] != ["before"], f"the second region serves a vehicle: {is_served}"
)
