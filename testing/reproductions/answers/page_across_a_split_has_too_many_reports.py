"""A page has at most 4,096 reports and about 256 KiB. A van saves 3,000 short reports, its shard splits, and it
saves 3,000 more. One call asks for the last 6,000. The control leaves out the split."""

import sys

from group import Group, verdict
from readers_rig import get

group = Group([1] * 5).found()
group.must("enroll", "van")
session = get(group, "vehicles/van")[1]["session"]
assert group.send("van", range(3000), via=1)
if "--control" not in sys.argv:
    group.must("split", int(session[:4], 16))
assert group.send("van", range(3000), via=1)
status, page = get(group, f"sessions/{session}/reports?last=6000")
if status != 200:
    sys.exit(f"set-up failed: {status} {page}")
verdict(len(page["reports"]) > 4096, f"the page has {len(page['reports'])} reports")
