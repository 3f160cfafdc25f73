"""A group is cut into halves, each of which holds some shards whole. `status` must name the cut, and no election."""

from group import Group, verdict
from rig import behind_proxies
from stores_rig import until

group = behind_proxies(Group([1] * 10)).found()
group.delay = lambda a, b: None if (a > 5) != (b > 5) else 0


def names_the_cut():
    print(advice := " ".join(group.status().get("advice", [])))
    return "Not connected to every peer" in advice and "Electing a leader" not in advice


is_named = until(names_the_cut, 90)
verdict(not is_named, f"the cut is named: {is_named}")
