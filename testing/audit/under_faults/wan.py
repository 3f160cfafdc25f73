"""`--also xdp`: vehicles are in a namespace of their own, and reach each server by a veth of its own."""

import atexit
import ctypes
import os
import re
import subprocess as sp
from pathlib import Path

import group

# AF_XDP takes nothing from a loopback address. These are for tests (RFC 2544), and exist only in the run's namespaces.
SERVERS, GATEWAY, VEHICLES = "198.18.0", "198.18.1.1", "198.19"
NAMESPACE = "VEHICLES_NAMESPACE"  # in the environment, which every process of a run inherits
CLONE_NEWNET = 0x40000000
NO_FILTER = "for it in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$it; done; ip link set lo up"


def shell(script: str, is_outside: bool = False) -> None:
    enter = ["nsenter", f"--net={os.environ[NAMESPACE]}"] * is_outside
    sp.run([*enter, "sh", "-ec", script], check=True)


def lay_out() -> None:
    """Call it before the group is made. What servers send by their sockets takes the link `wan0`."""
    outside = sp.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=sp.PIPE, stdout=sp.PIPE)
    atexit.register(outside.kill)
    outside.stdout.readline()
    os.environ[NAMESPACE] = f"/proc/{outside.pid}/ns/net"
    group.claim_network = lambda: SERVERS
    shell(f"{NO_FILTER}; ip address add {GATEWAY} dev lo")
    shell(f"ip route add local {SERVERS}.0/24 dev lo src {GATEWAY}")
    shell(f"{NO_FILTER}; ip address add {VEHICLES}.0.1/16 dev lo", is_outside=True)
    shell(f"ip route add {VEHICLES}.0.0/16 via {VEHICLES}.0.1 dev {link_to(f'{SERVERS}.0')} onlink")


def link_to(host: str) -> str:
    """The name of its interface, which is made if need be."""
    number = int(host.split(".")[-1])
    name, queues = f"wan{number}", f"numrxqueues {1 + number % 3} numtxqueues {1 + number % 3}"
    if not re.search(rf"\b{name}:", Path("/proc/self/net/dev").read_text()):
        shell(
            f"ip link add {name} {queues} type veth peer {name}x {queues} netns {os.environ[NAMESPACE].split('/')[2]}"
        )
        shell(f"ip link set {name} up")
        shell(
            f"ip link set {name}x up; ip route add {host} via {GATEWAY} dev {name}x onlink", is_outside=True
        )
    return name


def is_laid_out() -> bool:
    return NAMESPACE in os.environ


def go_outside() -> None:
    """Moves a fleet's process to the vehicles' namespace, if the run has one."""
    if is_laid_out():
        with open(os.environ[NAMESPACE]) as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0


def source(n: int) -> str:
    """The n-th of the addresses from which vehicles may send."""
    return f"{VEHICLES if is_laid_out() else '127.1'}.{1 + n // 250 % 250}.{1 + n % 250}"


def read_by_udp() -> int:
    """Datagrams that sockets have read, in the servers' namespace."""
    return int(re.findall(r"(?m)^Udp: (\d+)", Path("/proc/self/net/snmp").read_text())[0])
