"""Server 1 takes vehicles' datagrams by AF_XDP. Reports must be saved without the kernel's UDP seeing them, also after a
crash, and junk must be counted. Told of an interface that it lacks, it must say so, and serve by its socket."""

import atexit
import os
import re
import subprocess as sp
import sys
from pathlib import Path

import https
from group import Group, cannot_tell, verdict
from stores_rig import until

if "IN_NAMESPACE" not in os.environ:
    if sp.run(["unshare", "--net", "true"], capture_output=True).returncode:
        cannot_tell("it needs network namespaces")
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
outside = sp.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=sp.PIPE, stdout=sp.PIPE)
atexit.register(outside.kill)
outside.stdout.readline()
van = ["nsenter", f"--net=/proc/{outside.pid}/ns/net"]
JUNK = 50


def shell(script: str, on: list[str]) -> None:
    sp.run([*on, "sh", "-ec", script], check=True)


shell(
    f"""ip link set lo up; ip route add local 198.18.0.0/24 dev lo
    ip link add wan type veth peer eth netns {outside.pid}; ip address add 198.18.1.1/24 dev wan; ip link set wan up""",
    [],
)
shell("ip address add 198.18.1.2/24 dev eth; ip link set eth up; ip route add default via 198.18.1.1", van)

Group.addresses = lambda _, server: [f"198.18.0.{server}:{27100 + 10 * (server - 1) + n}" for n in range(3)]
group = Group([2, 2, 1])
config, log = Path(group.config(1)), Path(group.root, "server1.log")
config.write_text('xdp_interface = "wan"\n' + config.read_text())
group.found().must("enroll", "van")
if re.search("socket alone.*(not permitted|not supported|not implemented)", log.read_text()):
    cannot_tell("this kernel refuses AF_XDP")


def read_by_udp() -> int:
    return int(re.findall(r"(?m)^Udp: (\d+)", Path("/proc/self/net/snmp").read_text())[0])


def way_of_a_report() -> str:
    before = read_by_udp()
    command = group.command("send", "van", "--to", group.addresses(1)[0], "--patience", 60)
    if sp.run([*van, *command], input=b"a position\n").returncode:
        return "none"
    return "AF_XDP" if read_by_udp() == before else "socket"


def malformed() -> int:
    page = https.call(group, 1, "admin", "GET", "/metrics", timeout=60)[1]
    return sum(map(int, re.findall(r'(?m)^wrenfield_\w+\{reason="malformed"\} (\d+)', page)))


def restart() -> None:
    group.kill(1)
    group.start(1)
    group.await_answers(1)


ways = [way_of_a_report()]
before = read_by_udp()
junk = (
    f"import socket; [socket.socket(type=2).sendto(bytes(99), ('198.18.0.1', 27100)) for _ in range({JUNK})]"
)
sp.run([*van, sys.executable, "-c", junk], check=True)
is_junk_dropped = until(lambda: malformed() == JUNK, 60) and read_by_udp() == before
restart()
ways.append(way_of_a_report())
group.edit(config, '"wan"', '"missing"')
restart()
ways.append(way_of_a_report())
has_said = "has none of that name" in log.read_text()
saved = group.await_count("van", 2)
verdict(
    (ways, is_junk_dropped, has_said, saved) != (["AF_XDP", "AF_XDP", "socket"], True, True, 3),
    f"reports came by {ways}, and {saved} were saved; junk was dropped early: {is_junk_dropped}; it named the cause: {has_said}",
)
