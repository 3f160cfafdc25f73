"""The guide's network. This process's namespace has the vehicles and the operator, beyond the carrier."""

import ipaddress
import json
import re
import subprocess
import threading
import time

import guide

CARRIER_AS = 64500
# What the guide has systemd do for BIRD.
PRIORITY = ["chrt", f"--{guide.BIRD_UNIT['CPUSchedulingPolicy']}", guide.BIRD_UNIT["CPUSchedulingPriority"]]
if subprocess.run([*PRIORITY, "true"]).returncode:
    print("skipped BIRD's real-time priority, which is not allowed here")
    PRIORITY = []


def shell(script, enter=(), **options):
    return subprocess.run(
        [*enter, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True, **options
    ).stdout


class Host:
    """A network namespace that runs BIRD, and a mount namespace in which /run is its own."""

    def __init__(self, name, logs):
        self.name, self._logs = name, logs
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.holder = subprocess.Popen(["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"], **pipes)
        self.holder.stdout.readline()
        self.enter = ["nsenter", f"--target={self.holder.pid}", "--net", "--mount"]
        self.shell("mount -t tmpfs none /run; mkdir /run/bird; ip link set lo up")
        self.set("ipv6/conf/default/accept_dad", 0)
        self.set("ipv4/conf/*/rp_filter", 0)
        self.bird_file = logs / f"{name}.bird.conf"

    def shell(self, script):
        return shell(script, self.enter)

    def set(self, setting, value):
        self.shell(f"echo {value} | tee /proc/sys/net/{setting}")

    def spawn(self, log_name, command, **options):
        with open(self._logs / f"{self.name}.{log_name}.log", "a") as log:
            return subprocess.Popen([*self.enter, *command], stdout=log, stderr=log, **options)

    def start_bird(self):
        self.bird = self.spawn("bird", [*PRIORITY, "bird", "-f", "-c", self.bird_file])


class Router(Host):
    def __init__(self, name, logs):
        super().__init__(name, logs)
        self.set("ipv?/conf/all/forwarding", 1)
        self.set("ipv?/fib_multipath_hash_policy", 1)
        # When the kernel's routes to the anycast addresses changed.
        self.changes = []
        threading.Thread(target=self._note_changes, daemon=True).start()

    def _note_changes(self):
        prefixes = [str(ipaddress.ip_interface(it).network) for it in guide.PREFIXES.values()]
        monitor = subprocess.Popen([*self.enter, "ip", "monitor", "route"], stdout=subprocess.PIPE, text=True)
        for line in monitor.stdout:
            if any(it in line for it in prefixes):
                self.changes.append(time.monotonic())

    def next_hops(self, family):
        prefix = ipaddress.ip_interface(guide.PREFIXES[family]).network
        routes = json.loads(self.shell(f"ip -{family} -json route show {prefix}"))
        return {hop.get("gateway") for route in routes for hop in route.get("nexthops", [route])}


class Carrier(Router):
    def __init__(self, logs):
        super().__init__("carrier", logs)
        shell(f"""ip link set lo up
            ip link add air type veth peer name air netns {self.holder.pid}; ip link set air up
            ip address add 198.51.100.2/24 dev air; ip address add 2001:db8:f::2/64 dev air nodad""")
        self.shell(
            "ip link set air up; ip address add 198.51.100.1/24 dev air; "
            "ip address add 2001:db8:f::1/64 dev air"
        )
        shell("ip route add default via 198.51.100.1; ip route add default via 2001:db8:f::1")
        self.sites = [SiteRouter(self, number, *site, logs) for number, site in enumerate(guide.SITES, 1)]
        self._write_bird_file(None)
        self.start_bird()

    def prefer(self, customer):
        """A customer's route wins however long its path is, unless it has GRACEFUL_SHUTDOWN."""
        self._write_bird_file(customer)
        self.shell("birdc configure")

    def _write_bird_file(self, customer):
        lines = ["router id 198.51.100.1;", "protocol device {}"]
        for family in guide.ADDRESSES:
            lines.append(f"protocol kernel {{ ipv{family} {{ export all; }}; merge paths on; }}")
            for site in self.sites:
                policy = "if (65535, 0) !~ bgp_community then bgp_local_pref = 200;" * (site is customer)
                lines.append(
                    f"protocol bgp {site.name}{family} {{ local as {CARRIER_AS}; "
                    "connect delay time 1; error wait time 1, 5; "
                    # Few carriers take stale routes.
                    "graceful restart off; long lived graceful restart off; "
                    f"neighbor {site.uplink[family]} as {site.own_as}; "
                    f"ipv{family} {{ import filter {{ {policy} accept; }}; export none; }}; }}"
                )
        self.bird_file.write_text("\n".join(lines))


class SiteRouter(Router):
    def __init__(self, carrier, number, name, servers_as, own_as, logs):
        super().__init__(name, logs)
        self.number, self.own_as = number, own_as
        self.uplink = {4: f"10.1.{number}.2", 6: f"2001:db8:c{number}::2"}
        far = {family: address[:-1] + "1" for family, address in self.uplink.items()}
        self.lan = {4: f"10.0.{number}.1", 6: f"2001:db8:{number}::1"}
        join(carrier, name, self, "uplink")
        give(carrier, name, far)
        give(self, "uplink", self.uplink, gateways=far)
        # A bridge otherwise takes the address of one of its ports, and changes it as they come.
        self.shell(
            f"ip link add lan address 02:00:00:00:00:0{number} type bridge mcast_snooping 0; "
            "ip link set lan up"
        )
        # This keeps the link up when every server is unplugged, as a switch would.
        self.shell(
            "ip link add spare type veth peer name far; ip link set far up; ip link set spare master lan up"
        )
        give(self, "lan", self.lan)
        carrier.shell(f"ip route add 10.0.{number}.0/24 via {self.uplink[4]}")

        config = (
            guide.block("template bgp servers")
            .replace("10.0.1.", f"10.0.{number}.")
            .replace("db8:1:", f"db8:{number}:")
        )
        _, *lisbons = guide.SITES[0]
        ours = dict(zip(lisbons, (servers_as, own_as), strict=True))
        config = f"router id {self.lan[4]};\n" + re.sub(r"(?<= as )\d+", lambda it: ours[it[0]], config)
        for family, address in far.items():
            config += (
                f"protocol bgp {{ local as {own_as}; neighbor {address} as {CARRIER_AS}; "
                "connect delay time 1; error wait time 1, 5; "
                f"ipv{family} {{ import none; export all; }}; }}\n"
            )
        self.bird_file.write_text(config)
        self.start_bird()


def join(one, its_end, other, others_end):
    one.shell(
        f"ip link add {its_end} type veth peer name {others_end} netns {other.holder.pid}; "
        f"ip link set {its_end} up"
    )
    other.shell(f"ip link set {others_end} up")


def give(host, interface, addresses, gateways=None):
    for family, length in ((4, 24), (6, 64)):
        host.shell(f"ip address add {addresses[family]}/{length} dev {interface}")
        if gateways:
            host.shell(f"ip route add default via {gateways[family]}")
