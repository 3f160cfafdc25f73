"""A vehicle in C rides through a dark site whose route never leaves, as docs/addresses.md promises."""

import argparse
import re
import shutil
import signal
import subprocess
import sys
from ipaddress import ip_interface
from pathlib import Path

import guide
from machines import V4, AnycastGroup, install
from network import shell

import group as operator
from group import VEHICLES_PORT, wait_until

FAILURES = guide.ROOT / "target/dark-site-failure"
FURTHER = guide.block("further 203.0.113.1/26", (guide.ROOT / "docs/addresses.md").read_text())
# For each step. Only a stall reaches it, even on a saturated machine.
PATIENCE_S = 280
# More than its outbox and its pipe hold, so it takes the last only once some are acknowledged.
OVERFLOWING = 500


class Van:
    """The Linux example. It is told only the anycast address."""

    def __init__(self, group: AnycastGroup, program: Path, name: str, is_given_the_list: bool) -> None:
        group.command("enroll", name)
        enrolled, image = group.dir / "vehicles" / name, group.scratch / f"{name}.bin"
        shell(f"{guide.ROOT}/firmware/credentials.py < {enrolled}/credentials.json > {image}")
        if is_given_the_list:
            shell(f"cat {enrolled}/addresses.bin >> {image}")
        self.name = name
        self.reports: list[str] = []
        self._command = [program, image, group.scratch / f"{name}.flash", V4, str(VEHICLES_PORT)]

    def boot(self) -> None:
        self.process = subprocess.Popen(self._command, stdin=subprocess.PIPE, text=True)

    def report(self, count: int) -> None:
        new = [f"{len(self.reports) + nth} ".ljust(1000, "x") for nth in range(count)]
        self.reports += new
        signal.alarm(PATIENCE_S)
        print(*new, sep="\n", file=self.process.stdin, flush=True)
        signal.alarm(0)

    def end_input(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()

    def finish(self) -> None:
        self.end_input()
        assert self.process.wait(PATIENCE_S) == 0, f"{self.name} failed"


def follow_the_guide(group: AnycastGroup) -> None:
    """Each machine gets its site's further addresses, and each router imports their prefixes."""
    for site in group.carrier.sites:
        config = site.bird_file.read_text()
        for server in (it for it in group.servers if it.site is site):
            for listed in re.findall(r'"(.*?)"', (server.folder / "anycast.toml").read_text())[2:]:
                further = ip_interface(listed)
                server.shell(f"ip address add {further.ip} dev lo")
                home = ip_interface(guide.PREFIXES[further.version]).network
                config = config.replace(f"net = {home}", f"net ~ [{home}, {further.network}]")
        # With no hold timer on its uplink, the carrier never learns that the site has gone.
        site.bird_file.write_text(
            config.replace("connect delay time 1;", "hold time 0; connect delay time 1;")
        )
        site.shell("birdc configure")


def play(group: AnycastGroup, program: Path) -> None:
    group.command("bootstrap")
    follow_the_guide(group)
    dark = group.carrier.sites[1]
    its_servers = {it for it in group.servers if it.site is dark}
    group.carrier.prefer(dark)
    assert "cover the loss of any two sites" in group.command("addresses", "save", group.scratch / "list")
    group.command("addresses", "probe", group.scratch / "list")
    wait_until("home to lead to one site", lambda: group.reached(4) == its_servers)
    group.wait_until_repaired()

    rider, newcomer = Van(group, program, "rider", False), Van(group, program, "newcomer", True)
    stranger = Van(group, program, "stranger", False)
    rider.boot()
    rider.report(OVERFLOWING)
    fetched = group.scratch / "rider.flash.addresses"
    wait_until("the rider to fetch the list", lambda: rider.report(1) or has_the_list(group, fetched))

    dark.bird.send_signal(signal.SIGSTOP)
    for server in its_servers:
        server.unplug()
    stranger.boot()
    stranger.report(1)
    stranger.end_input()

    rider.report(OVERFLOWING)
    rider.finish()
    for van in rider, newcomer:
        van.boot()
        van.report(10)
        van.finish()
    assert group.carrier.next_hops(4) == {dark.uplink[4]}, "the route left the dark site"
    assert stranger.process.poll() is None, "a vehicle that has only home got through"
    probed = group.run_once(["addresses", "probe", group.scratch / "list"])
    assert probed.returncode and probed.stdout.count("answers") == 4, probed

    dark.bird.send_signal(signal.SIGCONT)
    stranger.finish()
    for van in rider, newcomer, stranger:
        assert group.command("query", van.name).splitlines() == van.reports, van.name
    print(f"a C vehicle had {len(rider.reports)} reports saved once each, through a dark site and a reboot")


def has_the_list(group: AnycastGroup, file: Path) -> bool:
    return file.read_bytes().startswith((group.scratch / "list").read_bytes())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("program", type=Path, help="firmware/examples/linux/send.c, built")
    options = parser.parse_args()
    binary = install(options.binary)
    operator.TIMEOUT_S = PATIENCE_S
    signal.signal(signal.SIGALRM, lambda *_: sys.exit("a vehicle's reports were not acknowledged"))
    try:
        play(AnycastGroup(binary, binary.parent, FURTHER), options.program)
    except BaseException:
        shutil.copytree(binary.parent / "logs", FAILURES, dirs_exist_ok=True)
        raise


if __name__ == "__main__":
    main()
