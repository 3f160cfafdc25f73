"""A server is down while all its peers' certificates are replaced for the second time. It must rejoin by itself."""

from group import Group, verdict
from https import call
from stores_rig import until

group = Group([2, 2, 2]).found()
PEERS = range(1, 6)


def replace_certificates():
    for server in PEERS:
        group.must("credential", "issue", "server", server, "--out", f"{group.dir}/servers/{server}", "--yes")
        group.kill(server)
        group.start(server)
        until(lambda it=server: is_healthy(it), 90, f"server {server}")


def is_healthy(server):
    return call(group, server, "admin", "GET", "/v1/health")[1] == "healthy"


replace_certificates()
group.await_health()
group.kill(6)
replace_certificates()
group.start(6)
has_rejoined = until(lambda: is_healthy(6), 60)
verdict(not has_rejoined, f"server 6 has rejoined: {has_rejoined}")
