"""A drained server's route is withdrawn. It must stay so once the server has been removed, and then stopped.
With `unawares` it is removed while it is down, and so never hears of that."""

import atexit
import re
import shutil
import socket
import subprocess as sp
import sys

from group import BINARY, Group, cannot_tell, verdict
from https import call
from stores_rig import until

if not shutil.which("bird"):
    cannot_tell("it needs bird")
group = Group([2, 2, 2])
# With anycast addresses it binds every address, so it needs a port of its own.
with socket.socket(type=socket.SOCK_DGRAM) as free:
    free.bind(("", 0))
    group.edit(group.config(6), ":27100", f":{free.getsockname()[1]}")
open(f"{group.dir}/servers/6/anycast.toml", "w").write(f'addresses = ["{group.net}.99"]\n')
group.found()
config, control = f"{group.root}/bird.conf", f"{group.root}/bird.ctl"
open(config, "w").write("""router id 127.0.0.6;
protocol static wrenfield_healthy { disabled; ipv4; route 192.0.2.1/32 blackhole; }
protocol static wrenfield_last_resort { ipv4 { preference 1; }; route 192.0.2.1/32 blackhole; }
""")


def routes():
    return re.findall(
        r"(?m)^(wrenfield_\w+) +Static +\S+ +up", sp.getoutput(f"birdc -s {control} show protocols")
    )


atexit.register(sp.Popen(["bird", "-f", "-c", config, "-s", control]).kill)
until(routes, 60, "BIRD")
atexit.register(sp.Popen([BINARY, "announce", "--config", group.config(6), "--bird-socket", control]).kill)
until(lambda: "wrenfield_healthy" in routes(), 60, "its route")
is_told = "unawares" not in sys.argv
group.must("drain", 6) if is_told else group.kill(6)
until(lambda: not routes(), 60, "its route to be withdrawn")
group.must("remove", 6, "--yes")
if is_told:
    until(lambda: call(group, 6, "servers/6", "GET", "/v1/health")[1] == "removed", 60, "it to hear of that")
else:
    group.start(6)
while_running = until(routes, 10)
group.kill(6)
once_stopped = until(routes, 5)
verdict(while_running or once_stopped, f"it announced {while_running}, and once stopped {once_stopped}")
