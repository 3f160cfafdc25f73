"""data.md: once a vehicle is registered, "the name comes with each of the vehicle's reports in the feed
and in an export, the earlier ones too", and "`wrenfield register` mends that at any time". Two vehicles
are enrolled while the group is out of reach, and report. One's shard splits, and both are registered. The
control is the other, whose shard has not split."""

import json

from group import Group, verdict

group = Group([1] * 5)
group.must("enroll", "split", "--home", "s1")
group.must("enroll", "control", "--home", "s2")
group.found()
for van in "split", "control":
    assert group.send(van, range(10), via=1)
assert all(json.loads(line)["name"] is None for line in group.must("feed").splitlines()), (
    "they were registered too soon"
)
group.must("split", 0)
print(group.must("register"), end="")
for van in "split", "control":
    assert group.send(van, range(10, 15), via=1)

names = {}
for report in map(json.loads, group.must("feed").splitlines()):
    names.setdefault(report["session"], []).append(report["name"])
for session, seen in names.items():
    print(session, seen)
unnamed = {seen[-1]: seen.count(None) for seen in names.values()}
assert unnamed["control"] == 0
verdict(
    unnamed["split"] > 0,
    f"the feed gave {unnamed['split']} of a registered vehicle's 15 reports with no name",
)
