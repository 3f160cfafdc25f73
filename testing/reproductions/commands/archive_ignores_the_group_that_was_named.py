"""`wrenfield archive --api A --credentials C pause` accepts both flags, ignores them, and acts on the group in --dir.

An operator whose folder is production's looks at staging's archive with those flags, which works. They then add `pause`
to the same line. It exits 0, and has paused production's archive, while staging's goes on changing.

With --control the flags come after the verb.
"""

import os
import sys

from group import verdict
from https import call
from machines import Machines

production, staging = groups = Machines([2, 2, 1]).found(), Machines([2, 2, 1]).found()
for g in groups:
    os.mkdir(f"{g.root}/lake")
    g.do("archive", "set", f"{g.root}/lake")
flags = "--credentials", f"{staging.dir}/admin", "--api", staging.addresses(1)[2]
line = ("pause", *flags) if "--control" in sys.argv else (*flags, "pause")
production.say("archive", *line)
production.say("archive", *line, dir=f"{production.root}/no-group")
paused = [call(g, 1, "admin", "GET", "/v1/directory")[1]["archive"]["paused"] for g in groups]
verdict(
    paused != [False, True],
    f"after a pause that named staging, production's archive is paused: {paused[0]}; staging's: {paused[1]}",
)
