"""What befalls the servers. At most two disks are lost between one `healthy` and the next."""

import glob
import json
import os
import shutil
import signal
import subprocess as sp
import time

import rig
from rig import flip

FAULTS = 3 * ["kill"] + 2 * "reboot pause cut empty old unreadable".split()
FAULTS += "deaf damage term hang clock store flap followers blackout".split()
PASSING_FAULTS = "kill reboot pause cut unreadable store".split()
rig.SHIM += r"""
#include <errno.h>
static int fails(int fd) {  /* The dial holds a percentage. */
    char text[100], link[40], path[300] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!dial("errors", text) || readlink(link, path, 299) <= 0 || !strstr(path, "/data")) return 0;
    return random() % 100 < atoi(text) && (errno = EIO);
}
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    static ssize_t (*real)(int, void *, size_t, off64_t); if (!real) real = dlsym(RTLD_NEXT, "pread64");
    return fails(fd) ? -1 : real(fd, bytes, count, at);
}
"""


class Faults:
    """The part of a `Stage` that does harm."""

    def kill(self, *servers, reboot=False):
        for server in servers:
            if (code := self.g.servers[server].poll()) is not None:
                self.record(
                    "exited",
                    server=server,
                    code=code,
                    log=open(f"{self.root}/server{server}.log").read()[-1200:],
                )
        (self.g.power_off if reboot else self.g.kill)(*servers)
        for server in servers:
            self.record("killed", host=self.host(server))

    def terminate(self, *servers):
        for server in servers:
            self.g.servers[server].terminate()
        for server in servers:
            if (code := self.g.servers.pop(server).wait(30 * self.patience)) not in (0, -signal.SIGTERM):
                self.record("exited", server=server, code=code, log="")

    def layout(self):
        """Something that changes whenever a replica may have moved, or None if one may be moving. An older copy of a disk must not be restored."""
        status, moves = self.g.run("status", "--json", timeout=2).stdout, self.moves
        logs = json.loads(status)["shards"] + [json.loads(status)["control"]] if status else []
        if (
            logs
            and moves % 2 == 0
            and self.g.tuning["replace_after_s"] == 300
            and not any(log["learners"] or not log["leader"] for log in logs)
        ):
            return moves, self.history, [sorted(log["voters"]) for log in logs]

    def fault(self, dice, kinds=FAULTS):
        g, kind = self.g, dice.choice(kinds)
        loses, layout = kind in ("empty", "old", "damage"), self.layout() if kind in ("kill", "old") else None
        with self.lock:
            free = sorted(
                server
                for server in self.members - self.busy
                if kind != "old" or layout and self.copies.get(server) == layout
            )
            if (
                kind == "blackout"
                and (self.busy or dice.random() < 0.4)
                or loses
                and self.lost >= 2
                or kind == "store"
                and self.unmounted
                or not free
            ):
                return
            count = (
                1
                if loses
                else {
                    "blackout": len(free),
                    "store": 0,
                    "flap": 0,
                    "followers": 0,
                    "clock": 1,
                    "unreadable": dice.randint(1, 5),
                }.get(kind, dice.choice([1, 1, 2]))
            )
            victims = dice.sample(free, min(count, len(free)))
            self.busy |= set(victims)
            self.lost, self.losses, self.unmounted = (
                self.lost + loses,
                self.losses + loses,
                self.unmounted or kind == "store",
            )
        length = dice.choice([0.2, 1, 2, 3, 5, 12 if dice.random() < 0.4 else 0.5])
        self.record("fault", kind=kind, servers=victims, length=length)
        self.say(f"  {kind} {victims} for {length} s")
        if loses or kind in ("kill", "reboot", "blackout", "term"):
            if kind == "term":
                self.terminate(*victims)
            else:
                self.kill(*victims, reboot=kind != "kill" and dice.random() < 0.8)
            for server in victims:
                if kind in ("empty", "old"):
                    shutil.rmtree(g.data(server), ignore_errors=True)
                if kind == "old":
                    os.rename(f"{self.root}/old{server}", g.data(server))
                    del self.copies[server]
                elif (
                    kind == "kill"
                    and layout
                    and self.copies.get(server) != layout
                    and os.path.exists(g.data(server))
                ):
                    shutil.rmtree(f"{self.root}/old{server}", ignore_errors=True)
                    shutil.copytree(g.data(server), f"{self.root}/old{server}")
                    self.copies[server] = layout
                for path in glob.glob(f"{g.data(server)}/shards/*/**/*", recursive=True) * (kind == "damage"):
                    if os.path.isfile(path) and os.path.getsize(path) and dice.random() < 0.2:
                        flip(path, dice.randrange(os.path.getsize(path)))
            time.sleep(min(length, 2) if kind == "blackout" else length)
            g.start(*victims)
        elif kind == "pause":
            for how, rest in ((signal.SIGSTOP, length), (signal.SIGCONT, 0)):
                for server in victims:
                    g.servers[server].send_signal(how)
                time.sleep(rest)
        elif kind in ("hang", "clock"):
            g.dial(kind, "/" if kind == "hang" else dice.choice([-(10**7), -3600, 60, 10**7]), *victims)
            time.sleep(length)
            g.dial(kind, "", *victims)
        elif kind == "unreadable":
            g.dial("errors", dice.choice([20, 100]), *victims)
            if dice.random() < 0.5:
                self.kill(*victims)
                g.start(*victims)
            time.sleep(length)
            g.dial("errors", "", *victims)
        elif kind in ("cut", "deaf"):
            self.cut(victims, length, both_ways=kind == "cut")
        elif kind == "store":
            self.unmount(dice.choice(self.lakes) if self.far_lake else self.lake, length)
            self.unmounted = False
        elif kind == "followers":
            self.run_followers(restart=True)
        self.world.set(flaps=self.world.value["flaps"] + (kind == "flap" or dice.random() < 0.3))
        with self.lock:
            self.busy -= set(victims)

    def unmount(self, lake, length):
        sp.run(["mount", "-t", "tmpfs", "-o", "ro", "none", lake], check=True)
        time.sleep(length)
        sp.run(["umount", "-l", lake], check=True)

    def cut(self, victims, length, both_ways=True, meanwhile=lambda: None):
        g = self.g
        table, inside = f"cut{victims[0]}", "{ " + ", ".join(map(self.host, victims)) + " }"
        rules = [f"ip saddr {g.net}.0/24 ip saddr != {inside} ip daddr {inside}"] + [
            f"ip saddr {inside} ip daddr {g.net}.0/24 ip daddr != {inside}"
        ] * both_ways
        sp.run(
            [
                "nft",
                f"add table ip {table}; add chain ip {table} input {{ type filter hook input priority 0; }}; "
                + "; ".join(f"add rule ip {table} input {rule} drop" for rule in rules),
            ],
            check=True,
        )
        meanwhile()
        time.sleep(length)
        sp.run(["nft", f"delete table ip {table}"], check=True)
