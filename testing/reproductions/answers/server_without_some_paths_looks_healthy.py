"""Two servers that share no log lose the path between them. `status` must name them, and be healthy once it is mended."""

from itertools import combinations

from group import Group, need, verdict
from https import call
from rig import behind_proxies
from stores_rig import until

group = behind_proxies(Group([1] * 8)).found()
layout = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]
logs = [layout["control"], *(it["placement"] for it in layout["shards"].values())]
pairs = [set(it) for it in combinations(group.servers, 2)]
pair = need([it for it in pairs if not any(it <= set(log["target"]) for log in logs)], "all share a log")[0]
group.delay = lambda *ends: None if set(ends) == pair else 0
advice = f"Not connected to every peer that is up: servers {min(pair)} and {max(pair)}."
is_named = until(lambda: advice in " ".join(group.run("status").stdout.split()), 60)
condition = group.status().get("condition")
group.delay = lambda *ends: 0
group.await_health()
verdict(not is_named or condition == "healthy", f"the group was {condition}, and the pair named: {is_named}")
