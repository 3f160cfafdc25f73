"""Server 1 loses its route towards the vehicles, and keeps the one to its peers, so its kernel refuses every reply.
`health` must fail and `status` must say why. Once the route is back it must be healthy, though no vehicle has come since."""

import atexit
import os
import subprocess as sp
import sys

from group import Group, cannot_tell, need, verdict
from stores_rig import until

if "IN_NAMESPACE" not in os.environ:
    if sp.run(["unshare", "--net", "ip", "rule", "add", "unreachable"], capture_output=True).returncode:
        cannot_tell("it needs network namespaces with routing rules")
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
outside = sp.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=sp.PIPE, stdout=sp.PIPE)
atexit.register(outside.kill)
outside.stdout.readline()
van = ["nsenter", f"--net=/proc/{outside.pid}/ns/net"]


def shell(script, on=()):
    sp.run([*on, "sh", "-ec", script], check=True)


shell(f"""ip link set lo up; ip route add local 198.18.0.0/24 dev lo
    ip link add wan type veth peer eth netns {outside.pid}; ip address add 198.18.1.1/24 dev wan; ip link set wan up""")
shell("ip address add 198.18.1.2/24 dev eth; ip link set eth up; ip route add default via 198.18.1.1", van)

Group.addresses = lambda _, server: [f"198.18.0.{server}:{27100 + 10 * server + n}" for n in range(3)]
group = Group([2, 2, 1]).found()
group.must("enroll", "van")


def report_to_server_1():
    command = group.command("send", "van", "--to", group.addresses(1)[0], "--patience", 120)
    sender = sp.Popen([*van, *command], stdin=sp.PIPE)
    atexit.register(sender.kill)
    sender.stdin.write(b"a position\n")
    sender.stdin.close()
    return sender


def is_in_routes():
    return sp.run([group.binary, "health", "--config", group.config(1)], capture_output=True).returncode == 0


need(report_to_server_1().wait() == 0, "no ack before the fault")
rule = "from 198.18.0.1 to 198.18.1.2 unreachable"
shell(f"ip rule add {rule}")
sender = report_to_server_1()
is_named = until(lambda: "cannot send replies to vehicles" in str(group.status().get("advice")), 60)
sender.kill(), sender.wait()
has_left = not is_in_routes()
shell(f"ip rule delete {rule}")
is_back = until(is_in_routes, 60)
verdict(
    not (is_named and has_left and is_back),
    f"`status` named the cause: {is_named}; `health` failed: {has_left}; and passed afterwards: {is_back}",
)
