"""Server 6 is drained while every other server's BGP session is down. It must keep its last resort, or vehicles have no route
at all. Once the others' session is up too, it must withdraw."""

import atexit
import os
import re
import shutil
import socket
import subprocess as sp

from group import BINARY, Group, cannot_tell, verdict
from stores_rig import until

if not shutil.which("bird") or os.geteuid():
    cannot_tell("it needs bird and root")
group = Group([2, 2, 2])
# With anycast addresses each binds every address, so each needs a port of its own, below those that the kernel hands out.
sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(6)]
ports = iter(range(20000 + os.getpid() % 600 * 10, 27000))
for server, it in enumerate(sockets, 1):
    for port in ports:
        try:
            it.bind(("", port))
            break
        except OSError:
            pass
    group.edit(group.config(server), ":27100", f":{port}")
    open(f"{group.dir}/servers/{server}/anycast.toml", "w").write(f'addresses = ["{group.net}.99"]\n')
for it in sockets:
    it.close()
group.found()


def start_bird(name, host, neighbor=None):
    """Returns its control socket."""
    text = f"""router id 127.0.0.{host};
protocol device {{}}
protocol static wrenfield_healthy {{ disabled; ipv4; route 192.0.2.1/32 blackhole; }}
protocol static wrenfield_last_resort {{ ipv4 {{ preference 1; }}; route 192.0.2.1/32 blackhole; }}
"""
    if neighbor:
        text += f"""protocol bgp {{
    local {group.net}.{host} port 27179 as 65{host}; neighbor {group.net}.{neighbor} port 27179 as 65{neighbor};
    multihop; strict bind; connect delay time 1; connect retry time 1; ipv4 {{ import none; export none; }};
}}
"""
    config, control = f"{group.root}/{name}.conf", f"{group.root}/{name}.ctl"
    open(config, "w").write(text)
    atexit.register(sp.Popen(["bird", "-f", "-c", config, "-s", control]).kill)
    until(lambda: routes(control), 60, "BIRD")
    return control


def routes(control):
    shown = sp.getoutput(f"birdc -s {control} show protocols")
    return re.findall(r"(?m)^(wrenfield_\w+) +Static +\S+ +up", shown)


others, own = start_bird("others", 101, neighbor=102), start_bird("own", 106)
for server in group.servers:
    log = f"{group.root}/announce{server}.log"
    command = [BINARY, "announce", "--config", group.config(server), "--bird-socket"]
    atexit.register(sp.Popen([*command, own if server == 6 else others], stderr=open(log, "w")).kill)
    until(lambda log=log: "V4: Healthy" in open(log).read(), 60, "its route")
group.must("drain", 6)
until(lambda: "wrenfield_healthy" not in routes(own), 60, "it to be unhealthy")
if until(lambda: not routes(own), 5):
    verdict(True, "it withdrew in favour of servers that no router has a route to")
start_bird("router", 102, neighbor=101)
verdict(not until(lambda: not routes(own), 90), f"with the others' session up, it announces {routes(own)}")
