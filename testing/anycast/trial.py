"""Vehicles report through the guide's network while its parts fail, and the audit judges. See ./check."""

import argparse
import os
import shutil
import signal
import socket
import statistics
import subprocess
import time
import traceback
from collections import defaultdict
from pathlib import Path

import guide
from machines import V4, V6, AnycastGroup, install
from network import shell

import group as operator
from group import VEHICLES_PORT, Stalled, wait_until
from link import Link
from record import Answered, Fault, Record, Tried
from verdict import collect_errors_of_threads, examine, exit_with, report
from watch import Watch

FAILURES = guide.ROOT / "target/anycast-failure"
# For each step. Only a stall reaches it, even on a saturated machine.
PATIENCE_S = 280


class Trial(Watch):
    has_other_load = False

    def __init__(self, group, record):
        self.all, self.carrier = set(group.servers), group.carrier
        self.times = defaultdict(list)
        super().__init__(group, record, honest=12, stragglers=2, equivocators=1)

    def play(self):
        self.expect_all_well("at the start")
        self.every_server_answers_in_both_families()
        self.routes_leave_each_fault()
        self.a_server_that_lacks_an_address_says_so()
        self.routes_flap_through_a_rekey()
        self.a_carrier_leaves_its_customer()
        self.the_announcer_fails()
        self.bird_restarts()
        self.silent_machines_keep_a_last_resort()
        self.the_whole_group_fails()
        sources = {answer.by for answer in self.record[Answered]}
        self.tried(
            "service", sources == set(self.group.anycast), f"acks come from the anycast addresses: {sources}"
        )

    def expect_routes(self, servers, when, families=guide.ADDRESSES):
        wait_until(
            f"routes to lead to just {servers} {when}",
            lambda: all(self.group.reached(family) == servers for family in families),
            every_s=0.02,
        )

    def expect_announced(self, servers, route, when):
        wait_until(
            f"the routes of {servers} to be: {route}, {when}",
            lambda: all(server.routes() == [route, route] for server in servers),
        )

    def expect_all_well(self, when):
        self.expect_announced(self.all, "healthy", when)
        self.expect_routes(self.all, when)

    def servers_of(self, site):
        return {server for server in self.all if server.site is site}

    def fault(self, kind, servers, harm, mend, route="withdrawn"):
        wait_until(
            f"routes to lead to {servers} before {kind}",
            lambda: all(self.group.reached(family) >= servers for family in guide.ADDRESSES),
        )
        began = time.monotonic()
        self.record.add(Fault(began, kind, [server.host for server in servers]))
        for server in servers:
            harm(server)
        wait_until(
            f"routes to leave {kind}",
            lambda: not any(self.group.reached(family) & servers for family in guide.ADDRESSES),
            every_s=0.02,
        )
        # Asking the routers takes longer than some faults do.
        routers = {self.carrier, *(server.site for server in servers)}
        self.times[kind].append(max(at for it in routers for at in [began, *it.changes]) - began)
        self.expect_routes(self.all - servers, f"after {kind}")
        self.expect_announced(servers, route, f"after {kind}")
        self.expect_progress(f"after {kind}")
        for server in servers:
            mend(server)
        self.expect_announced(self.all, "healthy", f"once {kind} is mended")

    def kill(self, kind, servers):
        self.fault(kind, servers, lambda it: it.kill(), lambda it: it.start())

    def cut_off(self, kind, servers):
        rest = self.all - servers
        self.fault(
            kind,
            servers,
            lambda it: it.part_from(rest),
            lambda it: it.part_from(rest, "delete"),
            "last resort",
        )

    def every_server_answers_in_both_families(self):
        self.group.follow("enroll trial")
        for server in self.group.servers:
            for family, to in ((4, V4), (6, f"[{V6}]")):
                path = ((self.carrier, server.site.uplink), (server.site, server.addresses))
                for router, hop in path:
                    router.shell(f"ip route add {guide.ADDRESSES[family]} via {hop[family]}")
                shell(
                    f"echo hello | wrenfield --dir {self.group.dir} send trial "
                    f"--to '{to}:{VEHICLES_PORT}' --patience {PATIENCE_S}"
                )
                for router, _ in path:
                    router.shell(f"ip route delete {guide.ADDRESSES[family]}")
            wait_until(f"`health` to pass on {server}", lambda it=server: V6 in it.health().stdout)

    def routes_leave_each_fault(self):
        def signalling(number):
            return lambda server: server.process.send_signal(number)

        def start_again(server):
            server.process.wait()
            server.start()

        first, second, third, fourth, fifth, _ = ({server} for server in self.group.servers)
        self.kill("a killed process", first)
        self.fault("a stopped process", second, signalling(signal.SIGTERM), start_again)
        self.fault("a paused process", third, signalling(signal.SIGSTOP), signalling(signal.SIGCONT))
        (paused,) = third
        log = (self.group.logs / f"{paused}.announce.log").read_text()
        self.tried("service", '"pulse":"Stopped"' in log, "an announcer misses a paused server's beats")
        self.fault("a dead machine", fourth, lambda it: it.unplug(), lambda it: it.plug_in())
        self.cut_off("a cut-off server", fifth)
        # The first shares its AS numbers with another site, and the last does not.
        for site in (self.carrier.sites[0], self.carrier.sites[-1]):
            self.group.wait_until_repaired()
            self.cut_off("a cut-off site", self.servers_of(site))
            self.kill("a site of killed processes", self.servers_of(site))

    def a_server_that_lacks_an_address_says_so(self):
        """Its probes then set out towards the other servers, which must not answer for it."""
        server = self.group.servers[0]
        for lacking, other in ((4, 6), (6, 4)):
            address = guide.ADDRESSES[lacking]
            server.shell(f"ip address delete {address}/{32 if lacking == 4 else 128} dev lo")
            self.expect_routes(self.all - {server}, "without its address", [lacking])
            self.expect_routes(self.all, "in the other family", [other])
            advice = f"ip address add {address} dev lo"
            wait_until("`health` to fail", lambda it=advice: it in server.health().stderr)
            server.shell(advice)
            wait_until("`health` to pass", lambda: server.health().returncode == 0)
            self.expect_all_well("with its address")

    def routes_flap_through_a_rekey(self):
        for site in self.carrier.sites:
            self.record.add(Fault(time.monotonic(), "flap", []))
            self.carrier.shell(f"birdc 'disable \"{site.name}*\"'")
            self.expect_routes(self.all - self.servers_of(site), "in a flap")
            if site is self.carrier.sites[1]:
                self.rekey()
            self.expect_progress("in a flap")
            self.carrier.shell(f"birdc 'enable \"{site.name}*\"'")
        self.expect_all_well("after the flaps")

    def a_carrier_leaves_its_customer(self):
        site = self.carrier.sites[1]
        self.carrier.prefer(site)
        self.expect_routes(self.servers_of(site), "by local preference")
        self.cut_off("a cut-off customer", self.servers_of(site))
        self.carrier.prefer(None)
        self.expect_all_well("with no preference")

    def the_announcer_fails(self):
        for number in (signal.SIGKILL, signal.SIGSTOP):

            def harm(server, number=number):
                server.announcer.process.send_signal(number)
                server.kill()

            self.fault(
                f"{number.name} to a dead server's announcer",
                {self.group.servers[0]},
                harm,
                lambda it: it.start(),
            )
        for server in self.all:
            server.announcer.stop()
        self.expect_announced(self.all, "last resort", "with no announcers")
        self.expect_progress("with no announcers")
        for server in self.all:
            server.start_announcer()
        self.expect_all_well("with announcers")

    def bird_restarts(self):
        dead, well = self.servers_of(self.carrier.sites[0])
        dead.kill()
        for server in (dead, well):
            server.bird.kill()
            server.bird.wait()
        self.expect_announced({dead, well}, "withdrawn", "without BIRD")
        for server in (dead, well):
            server.start_bird()
        wait_until(
            "BIRD's sessions",
            lambda: dead.shell("birdc show protocols 2>&1 || true").count("Established") == 2,
        )
        self.expect_announced({well}, "healthy", "after BIRD restarts")
        self.expect_announced({dead}, "withdrawn", "after BIRD restarts")
        dead.start()
        for server in self.all:
            server.shell("birdc configure")
        self.expect_all_well("after BIRD reloads")

    def silent_machines_keep_a_last_resort(self):
        """Stale routes last an hour here, so that no step races their end. "A dead machine" sees them end."""
        self.keep_stale_routes("long lived stale time 3600;", 3600)
        site = self.servers_of(self.carrier.sites[0])
        self.fault("a dead site", site, lambda it: it.unplug(), lambda it: it.plug_in(), "last resort")

        self.record.add(Fault(time.monotonic(), "a stall of every machine", []))
        # BIRD is first, or an announcer could withdraw its server while the others still ran.
        stalled = [it.bird for it in self.all]
        stalled += [process for it in self.all for process in (it.announcer.process, it.process)]
        for process in stalled:
            process.send_signal(signal.SIGSTOP)
        wait_until(
            "BFD to give up every machine",
            lambda: not any(" Up " in it.shell("birdc show bfd sessions") for it in self.carrier.sites),
        )
        for family in guide.ADDRESSES:
            wait_until(
                f"the carrier to have a last resort in IPv{family} while every machine stalls",
                lambda it=family: (
                    "(65535,0)" in self.carrier.shell(f"birdc show route all table master{it}")
                    and self.group.reached(it)
                ),
            )
        for process in stalled:
            process.send_signal(signal.SIGCONT)
        self.expect_all_well("after a stall of every machine")
        self.expect_progress("after a stall of every machine")
        self.keep_stale_routes("", 3)

    def keep_stale_routes(self, setting, for_s):
        for server in self.all:
            (server.folder / "session-stale.conf").write_text(setting)
            server.shell("birdc configure")
        for site in self.carrier.sites:
            sessions = len(self.servers_of(site)) * len(guide.ADDRESSES)
            wait_until(
                f"{site.name} to be asked to keep stale routes for {for_s} s",
                lambda it=site, sessions=sessions: (
                    it.shell("birdc show protocols all").count(f"LL stale time: {for_s}\n") == sessions
                    and it.shell("birdc show bfd sessions").count(" Up ") == sessions
                ),
            )
        self.expect_all_well(f"with stale routes of {for_s} s")

    def the_whole_group_fails(self):
        self.group.wait_until_repaired()
        self.record.add(Fault(time.monotonic(), "a fault of the whole group", []))
        last = self.servers_of(self.carrier.sites[0])
        for server in self.all - last:
            server.kill()
        self.expect_announced(self.all - last, "withdrawn", "while unhealthy servers run")
        self.expect_announced(last, "last resort", "with no healthy server")
        self.expect_routes(last, "with no healthy server")
        for server in last:
            server.kill()
        self.expect_announced(self.all, "last resort", "with every server dead")
        self.expect_routes(self.all, "with every server dead")
        for server in self.all:
            server.start()
        self.expect_all_well("after a blackout")
        self.expect_progress("after a blackout")

    def measure(self, rounds):
        for _ in range(rounds):
            self.group.wait_until_repaired()
            self.expect_all_well("before a round")
            self.routes_leave_each_fault()
        for kind, times in self.times.items():
            print(
                f"Routes left {kind} in {1000 * statistics.median(times):.0f} ms at the median, "
                f"and {1000 * max(times):.0f} ms at most"
            )

    def count_flaps(self, span_s):
        """Starves a machine in each of four ways, and says when its router's routes changed."""

        def freeze(processes, for_s, every_s):
            while time.monotonic() < began + span_s:
                for number, wait_s in ((signal.SIGSTOP, for_s), (signal.SIGCONT, every_s - for_s)):
                    for process in processes:
                        process.send_signal(number)
                    time.sleep(wait_s)

        def crowd(processes):
            core = {max(os.sched_getaffinity(0))}
            hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(20)]
            threads = [
                int(it) for process in processes + hogs for it in os.listdir(f"/proc/{process.pid}/task")
            ]
            for thread in threads:
                os.sched_setaffinity(thread, core)
            time.sleep(span_s)
            for hog in hogs:
                hog.kill()

        starvations = {
            "a server that is frozen for 150 ms in each 1.5 s": lambda all_: freeze(all_[:1], 0.15, 1.5),
            "a server that is frozen for 60 ms in each 100": lambda all_: freeze(all_[:1], 0.06, 0.1),
            "a machine whose one core has 20 busy loops": crowd,
            "a machine that is frozen for 150 ms in each 500": lambda all_: freeze(all_, 0.15, 0.5),
        }
        for (kind, starve), server in zip(starvations.items(), self.group.servers, strict=False):
            self.expect_all_well(f"before {kind}")
            self.record.add(Fault(began := time.monotonic(), kind, [server.host]))
            starve([server.process, server.announcer.process, server.bird])
            changes = sorted({round(at - began) for at in server.site.changes if at > began})
            print(f"In {span_s} s of {kind}, routes changed in these seconds: {changes}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument(
        "--time", type=int, metavar="ROUNDS", help="only measure how soon routes leave each fault"
    )
    parser.add_argument("--starve", type=int, metavar="SECONDS", help="only count a starved machine's flaps")
    options = parser.parse_args()
    binary = install(options.binary)
    scratch = binary.parent
    operator.TIMEOUT_S = PATIENCE_S
    Link.family = socket.AF_INET6

    record, errors = Record(), collect_errors_of_threads()
    try:
        group = AnycastGroup(binary, scratch)
        group.command("bootstrap")
        trial = Trial(group, record)
        try:
            if options.starve:
                trial.count_flaps(options.starve)
            else:
                trial.measure(options.time) if options.time else trial.play()
            trial.drain()
            trial.read_everything()
        finally:
            trial.stop()
    except Stalled as stalled:
        record.add(Tried(time.monotonic(), "service", False, str(stalled)))
    except Exception:
        errors.append(traceback.format_exc())

    result = examine("anycast", record, errors)
    if result.evidence or result.errors:
        shutil.copytree(scratch / "logs", FAILURES, dirs_exist_ok=True)
        record.write(FAILURES / "record.txt")
    return report([result], whole=False, failures=FAILURES)


if __name__ == "__main__":
    exit_with(main)
