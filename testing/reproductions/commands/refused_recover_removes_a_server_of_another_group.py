"""`recover 6` is meant for staging, whose reader (or with --admin its admin) is in the environment as docs/data.md has it, while
--dir is production's. It is refused, but has noted the removal. Production's next `rekey --fresh` removes its sound server 6."""

import os
import sys

from group import verdict
from https import call
from machines import Machines

prod, staging = Machines([2, 2, 2]).found(), Machines([2, 2, 2]).found()
os.environ.update(
    WRENFIELD_API=staging.addresses(1)[2],
    WRENFIELD_CREDENTIALS=staging.dir + ("/admin" if "--admin" in sys.argv else "/reader"),
)
if "--control" not in sys.argv:
    prod.say("recover", 6, *(["--yes"] if "--yes" in sys.argv else []))
del os.environ["WRENFIELD_API"], os.environ["WRENFIELD_CREDENTIALS"]
prod.do("rekey", "--fresh")
removed = call(prod, 1, "admin", "GET", "/v1/directory")[1]["layout"]["removed"]
verdict(removed, f"production has removed {removed}")
