"""`remove` notes a removal in the folder that --dir or WRENFIELD_DIR names, and never checks that it is that group's.

An operator whose folder is production's retires server 6 of a staging group, with --credentials and --api. That exits 0.
It also marks production's own server 6 as removed, lists it in production's revoked.txt files, and overwrites
production's targets.json with staging's addresses. The next `rekey --fresh` of production then removes its sound server 6
for good, undrained, with no question and no word.

With --control the removal is run with staging's own folder.
"""

import sys

from group import verdict
from https import call
from machines import Machines

production, staging = Machines([2, 2, 2]).found(), Machines([2, 2, 2]).found()
folder = staging.dir if "--control" in sys.argv else production.dir
staging.say(
    "remove", 6, "--credentials", f"{staging.dir}/admin", "--api", staging.addresses(1)[2], dir=folder
)
scrapes_staging = staging.net in open(f"{production.dir}/targets.json").read()

production.say("rekey", "--fresh")
status, seen = call(production, 1, "admin", "GET", "/v1/directory")
if status != 200:
    sys.exit(f"set-up failed: {seen}")
removed = seen["layout"]["removed"]
verdict(
    removed or scrapes_staging,
    f"production, where nobody removed a server, has removed {removed or 'none'}, and its targets.json lists "
    f"{'the staging servers' if scrapes_staging else 'its own servers'}",
)
