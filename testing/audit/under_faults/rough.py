"""More faults, for `--also links`, `aimed`, `disks`, `blackouts`, `clocks`, `starved` and `overload`, within the limit on lost disks."""

import contextlib
import glob
import itertools
import json
import os
import shutil
import signal
import subprocess as sp
import threading
import time

import faults  # noqa: F401, for its part of the shim
import late_loop
import rig

KINDS = {
    "links": ["break_links", "break_links", "lose_packets", "reset_connections"],
    "aimed": ["chase_a_leader", "chase_a_leader", "hurt_a_split", "hurt_a_rekey"],
    "disks": ["fail_calls", "fail_calls", "crash_at_a_call", "crash_at_a_call", "maim", "misread", "go_back"],
    "blackouts": ["black_out"],
    "clocks": ["step_every_clock", "fault"],
    "starved": ["starve"],
    "overload": ["overload"],
}
rig.SHIM += r"""
#include <errno.h>
#include <signal.h>
#include <stdarg.h>
/* The dial holds a chance in a thousand, an error (or 0 to be killed), and the letters of the calls that it is for. */
static int trips(char call, int fd, const char *name) {
    char text[100], link[40], path[300] = {0}, calls[100]; int chance, error, before = errno;
    if (!name) { snprintf(link, sizeof link, "/proc/self/fd/%d", fd); readlink(link, path, 299); }
    int is_hit = strstr(name ? name : path, "/data") && dial("calls", text)
        && sscanf(text, "%d %d %s", &chance, &error, calls) == 3 && strchr(calls, call)
        && (__builtin_ia32_rdtsc() >> 4) % 1000 < chance;
    if (is_hit && !error) kill(getpid(), SIGKILL);
    errno = is_hit ? error : before; return is_hit;
}
#define WRAP(type, name, call, fd, path, parameters, arguments) type name parameters { \
    static type (*real) parameters; if (!real) real = dlsym(RTLD_NEXT, #name); \
    return trips(call, fd, path) ? -1 : real arguments; }
WRAP(ssize_t, write, 'w', fd, 0, (int fd, const void *b, size_t n), (fd, b, n))
WRAP(ssize_t, pwrite64, 'w', fd, 0, (int fd, const void *b, size_t n, off64_t at), (fd, b, n, at))
WRAP(int, fsync, 's', fd, 0, (int fd), (fd))
WRAP(int, ftruncate64, 't', fd, 0, (int fd, off64_t n), (fd, n))
WRAP(int, rename, 'n', 0, a, (const char *a, const char *b), (a, b))
WRAP(int, unlink, 'u', 0, a, (const char *a), (a))
WRAP(int, mkdir, 'n', 0, a, (const char *a, unsigned mode), (a, mode))
static ssize_t garbled(int fd, char *bytes, ssize_t count) {
    if (count > 0 && trips('r', fd, 0)) bytes[random() % count] ^= 1 << random() % 8;
    return count;
}
int open64(const char *path, int flags, ...) {
    static int (*real)(const char *, int, ...); if (!real) real = dlsym(RTLD_NEXT, "open64");
    va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest);
    return trips('o', 0, path) ? -1 : real(path, flags, mode);
}
"""
rig.SHIM = "static int trips(char, int, const char *); static long garbled(int, char *, long);" + rig.SHIM
for before, after in (
    ("usleep(50000);\n    return real(fd);", "usleep(50000);\n    return trips('s', fd, 0) ? -1 : real(fd);"),
    ("real(fd, bytes, count, at)", "garbled(fd, bytes, real(fd, bytes, count, at))"),
):
    assert before in rig.SHIM
    rig.SHIM = rig.SHIM.replace(before, after)


class Rough:
    """Another part of a `Stage` that does harm."""

    tables, overloading = itertools.count(), threading.Lock()

    def any_fault(self, dice):
        kinds = [kind for name in self.options.also for kind in KINDS.get(name, [])]
        if kinds and dice.random() < 0.7:
            getattr(self, dice.choice(kinds))(dice)
        else:
            self.fault(dice)

    @contextlib.contextmanager
    def taking(self, kind, dice, count, among=None, loses=False, detail=""):
        """Some servers that no other fault has, or none if a disk would be lost and none may be."""
        with self.lock:
            free = sorted((self.members - self.busy) & set(self.members if among is None else among))
            victims = [] if loses and self.lost >= 2 else dice.sample(free, min(count, len(free)))
            self.busy |= set(victims)
            self.lost, self.losses = self.lost + loses * len(victims), self.losses + loses * len(victims)
        if victims:
            self.record("fault", kind=kind, servers=victims, detail=detail)
            self.say(f"  {kind} {victims} {detail}")
        try:
            yield victims
        finally:
            with self.lock:
                self.busy -= set(victims)
                self.losses += loses

    def filter(self, kind, rules, length):
        table = f"rough{next(self.tables)}"
        self.record("fault", kind=kind, rules=rules, length=length)
        self.say(f"  {kind}, by {len(rules)} rules, for {length} s")
        chain = f"add table ip {table}; add chain ip {table} input {{ type filter hook input priority 0; }}"
        sp.run(["nft", "; ".join([chain] + [f"add rule ip {table} input {it}" for it in rules])], check=True)
        time.sleep(length)
        sp.run(["nft", f"delete table ip {table}"], check=True)

    def some_links(self, dice):
        pairs, share = itertools.combinations(self.world.value["hosts"], 2), dice.choice([0.2, 0.4, 0.6])
        return [
            f"ip saddr {a} ip daddr {b}"
            for pair in pairs
            if dice.random() < share
            for a, b in (pair, pair[::-1])[: dice.choice([1, 2, 2])]
        ]

    def break_links(self, dice):
        self.filter("links", [f"{it} drop" for it in self.some_links(dice)], dice.choice([1, 3, 6, 13]))

    def lose_packets(self, dice):
        rule = f"ip saddr {self.g.net}.0/24 numgen random mod 100 < {dice.choice([2, 10, 25])} drop"
        self.filter("loss", [rule], dice.choice([2, 5]))

    def reset_connections(self, dice):
        rule = "meta l4proto tcp numgen random mod 100 < 3 reject with tcp reset"
        self.filter("resets", [f"{it} {rule}" for it in self.some_links(dice)], dice.choice([2, 5]))

    def starve(self, dice):
        """As a host does that has too few cores: the servers run only in short spells."""
        gap, share, length = dice.choice([0.02, 0.1, 0.4]), dice.choice([0.1, 0.4]), dice.choice([5, 12, 20])
        detail, ends = f"{share:.0%} of the time, for {length} s", time.monotonic() + length
        with self.taking("starved", dice, dice.choice([1, 1, 3]), detail=detail) as victims:
            while victims and time.monotonic() < ends:
                for which, spell in (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share):
                    for server in victims:
                        self.g.servers[server].send_signal(which)
                    time.sleep(gap * spell)

    def overload(self, dice):
        """One server or two are late with all their input, and most vehicles and readers turn to them. One may then fail."""
        length = dice.choice([6, 12, 18])
        if not self.overloading.acquire(blocking=False):
            return self.fault(dice)
        with self.taking("overload", dice, dice.choice([1, 1, 2]), detail=f"for {length} s") as victims:
            self.world.set(crowded=list(map(self.host, victims)))
            self.g.dial("late", late_loop.LATE_MS, *victims)
            time.sleep(length)
            if victims and dice.random() < 0.3:
                self.kill(victims[0], reboot=dice.random() < 0.5)
                self.g.start(victims[0])
            self.g.dial("late", "", *victims)
            self.world.set(crowded=[])
        self.overloading.release()

    def shards(self):
        return json.loads(self.g.run("status", "--json", timeout=2).stdout or "{}").get("shards", [])

    def strike(self, dice, servers, length):
        how = dice.choice(["kill", "reboot", "pause", "cut"])
        with self.taking(f"aimed {how}", dice, 1, servers) as victims:
            for server in victims:
                if how == "cut":
                    self.cut(victims, length)
                elif how == "pause":
                    self.g.servers[server].send_signal(signal.SIGSTOP)
                    time.sleep(length)
                    self.g.servers[server].send_signal(signal.SIGCONT)
                else:
                    self.kill(server, reboot=how == "reboot")
                    time.sleep(length)
                    self.g.start(server)

    def chase_a_leader(self, dice):
        shards = [it["id"] for it in self.shards() if it["sessions"]]
        for shard in dice.sample(shards, min(1, len(shards))) * 4:
            leaders = [it["leader"] for it in self.shards() if it["id"] == shard]
            self.strike(dice, leaders, dice.choice([0, 0.4, 1.2]))

    def hurt_a_split(self, dice):
        shards = [it for it in self.shards() if it["role"] == "open" and it["sessions"] > 1]
        if shards and self.splits < 12:
            shard, self.splits = dice.choice(shards), self.splits + 1
            command = sp.Popen(
                self.g.command("split", shard["id"]["shard"]), stdout=sp.DEVNULL, stderr=sp.DEVNULL
            )
            time.sleep(dice.uniform(0.1, 1.2))
            self.strike(dice, dice.choice([[shard["leader"]], None]), dice.choice([0, 0.5, 2]))
            command.kill()
            command.wait()

    def hurt_a_rekey(self, dice):
        """A leader misses a rekey, and is heard again only after the old key's 10 s."""
        with self.taking("rekey", dice, 1, [it["leader"] for it in self.shards()]) as victims:
            if victims:
                self.cut(victims, 11, meanwhile=lambda: self.run("rekey", e="rekey", timeout=10))

    def black_out(self, dice):
        """Perhaps amid a split, with disks lost, and again while the servers come back one by one."""
        g, shards = self.g, [it for it in self.shards() if it["role"] == "open" and it["sessions"] > 1]
        if shards and self.splits < 12 and dice.random() < 0.6:
            self.splits += 1
            self.run("split", dice.choice(shards)["id"]["shard"], timeout=dice.uniform(0.3, 1.6))
        with self.taking("blackout", dice, len(self.members)) as victims:
            for _ in range(dice.choice([1, 1, 2, 3]) * bool(victims)):
                self.kill(*victims, reboot=dice.random() < 0.8)
                for server in dice.sample(victims, dice.choice([0, 0, 1, min(2, len(victims))])):
                    with self.lock:
                        if self.lost < 2:
                            self.lost, self.losses = self.lost + 1, self.losses + 1
                            self.say(f"  and {server} is empty")
                            shutil.rmtree(g.data(server), ignore_errors=True)
                for server in dice.sample(victims, len(victims)):
                    time.sleep(dice.choice([0, 0, 0.1, 0.5]))
                    g.start(server)
                time.sleep(dice.uniform(0.1, 1.5))
        time.sleep(dice.uniform(0, 12))

    def step_every_clock(self, dice):
        offset = dice.choice([-20, -4, 4, 20])
        self.record("fault", kind="every clock", offset=offset)
        self.say(f"  every clock is {offset} s out")
        self.g.dial("clock", offset, *self.members)
        time.sleep(dice.choice([3, 8]))
        self.g.dial("clock", "", *self.members)

    def fail_calls(self, dice):
        """Errors that pass, from a disk that keeps all that it has been given."""
        error, calls = dice.choice([(5, "w"), (5, "s"), (5, "wsntuo"), (28, "wsn"), (30, "wntu"), (24, "o")])
        dial = f"{dice.choice([20, 200, 1000])} {error} {calls}"
        with self.taking("failing calls", dice, dice.choice([1, 2, 3, 5]), detail=dial) as victims:
            self.g.dial("calls", dial, *victims)
            time.sleep(dice.choice([0.5, 2, 5]))
            self.g.dial("calls", "", *victims)

    def crash_at_a_call(self, dice):
        """And again while it starts, or repairs."""
        g, dial = self.g, dice.choice(["300 0 n", "300 0 u", "200 0 ntu", "20 0 wsntuo", "40 0 s"])
        with self.taking("crash", dice, dice.choice([1, 2, 3]), detail=dial) as victims:
            g.dial("calls", dial, *victims)
            for turn in range(40):
                time.sleep(0.1)
                if turn == 37:
                    g.dial("calls", "", *victims)
                for server in (it for it in victims if g.servers[it].poll() == -signal.SIGKILL):
                    (g.power_off if dice.random() < 0.2 else g.kill)(server)
                    g.start(server)

    def maim(self, dice):
        """Files are deleted, cut short or partly zeroed, in the log too."""
        with self.taking("maim", dice, 1, loses=True) as victims:
            for server in victims:
                is_running = dice.random() < 0.5
                if is_running:
                    self.g.servers[server].send_signal(signal.SIGSTOP)
                    time.sleep(0.2)
                else:
                    self.kill(server, reboot=dice.random() < 0.7)
                share, data = dice.choice([0.05, 0.3]), self.g.data(server)
                for path in glob.glob(f"{data}/*/**/*", recursive=True):
                    if os.path.isfile(path) and dice.random() < share:
                        used = len(open(path, "rb").read().rstrip(b"\0"))
                        how, at = dice.choice(["delete", "cut", "zero"]), dice.randint(0, used)
                        self.record("maimed", path=os.path.relpath(path, self.root), how=how, at=at)
                        with open(path, "r+b") as file:
                            if how == "zero":
                                os.pwrite(file.fileno(), bytes(min(4096, used - at)), at)
                            else:
                                file.truncate(at) if how == "cut" else os.remove(path)
                if is_running:  # The restart is so that `status` knows of all the damage.
                    self.g.servers[server].send_signal(signal.SIGCONT)
                    time.sleep(6)
                    self.kill(server, reboot=True)
                self.g.start(server)

    def misread(self, dice):
        """Some reads have a wrong bit that is not on the disk. The server may set sound files aside."""
        with self.taking("misreads", dice, 1, loses=True) as victims:
            self.g.dial("calls", f"{dice.choice([10, 100, 500])} 5 r", *victims)
            if dice.random() < 0.4:
                self.kill(*victims)
                self.g.start(*victims)
            time.sleep(5)
            self.g.dial("calls", "", *victims)
            self.kill(*victims)
            self.g.start(*victims)

    def go_back(self, dice):
        """To a copy that does not show that it is one, as a snapshot of a device does not."""
        g, layout = self.g, self.layout()
        with self.taking("snapshot", dice, 1, loses=True) as victims:
            for server in victims * bool(layout):
                self.kill(server)
                copy = f"{self.root}/snapshot{server}"
                shutil.copytree(g.data(server), copy, ignore=shutil.ignore_patterns("origin"))
                g.start(server)
                time.sleep(dice.choice([3, 8]))
                if self.layout() == layout:
                    self.kill(server, reboot=True)
                    shutil.rmtree(g.data(server))
                    os.rename(copy, g.data(server))
                    self.record("fault", kind="back to a snapshot", servers=victims)
                    g.start(server)
                shutil.rmtree(copy, ignore_errors=True)
