"""Server 1 cannot reach the holders of a far site's shard. A van of that site must be acknowledged there, or the server must
leave the routes."""

from group import Group, need, verdict
from https import call
from rig import behind_proxies
from stores_rig import until

group = behind_proxies(Group([1] * 10)).found()
group.must("enroll", "van", "--home", "s10")
need(group.send("van", ["before"], via=10), "no ack")
far = set(call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]["shards"]["9"]["placement"]["target"])
group.delay = lambda *ends: None if 1 in ends and far & set(ends) else 0
is_acknowledged = group.send("van", ["after"], via=1, patience=15)
is_routed = until(lambda: call(group, 1, "admin", "GET", "/v1/health")[1] == "healthy", 20)
verdict(is_routed and not is_acknowledged, f"it is healthy: {is_routed}; acknowledged: {is_acknowledged}")
