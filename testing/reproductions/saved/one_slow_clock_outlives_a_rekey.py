"""The monotonic clock of ONE server, a shard's leader, runs at 55% of its pace. Every other server's is
right, and all are in touch. A packet that was sealed before `rekey` is delivered to another server 11 s
after that command has returned, and its report is saved. With the argument `control`, no clock is slow."""

import select
import socket
import subprocess as sp
import sys
import time

import rig
from group import verdict
from rig import Rig

# The server calls the vDSO directly, so that is redirected, in its own process only. This needs x86-64.
rig.SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static char dial[300];  /* It holds the second from which the clock runs slow. */
static int slow_clock(clockid_t id, struct timespec *t) {
    static double since; char text[100] = {0};
    int fd, done = syscall(SYS_clock_gettime, id, t);
    if (id != CLOCK_BOOTTIME) return done;
    if (!since && (fd = open(dial, O_RDONLY)) >= 0) since = read(fd, text, 99) > 0 ? atof(text) : 0, close(fd);
    double now = t->tv_sec + t->tv_nsec / 1e9;
    if (since && now > since) now = since + (now - since) * 0.55, t->tv_sec = now, t->tv_nsec = (now - t->tv_sec) * 1e9;
    return done;
}
__attribute__((constructor)) static void redirect(void) {
    snprintf(dial, sizeof dial, "%s.slow", getenv("DIALS"));
    unsigned long from = 0, to = 0; char line[300]; FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps)) if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &from, &to);
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; void *ours = slow_clock; memcpy(jump + 2, &ours, 8);
    if (mprotect((void *)from, to - from, PROT_READ | PROT_WRITE | PROT_EXEC)) perror("mprotect"), exit(1);
    memcpy(dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), jump, sizeof jump);
}
"""
group = Rig([1] * 5, shim=True).found()
group.must("enroll", "van", "--home", "s1")
assert group.send("van", ["first"], via=1)
time.sleep(6)
shard = max(group.status()["shards"], key=lambda it: it["reports"])
host, port = group.addresses(shard["leader"] % 5 + 1)[0].split(":")
server, held = (host, int(port)), []

relay = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
relay.bind(("127.0.0.1", 0))
relay.settimeout(0.1)
vehicle = sp.Popen(
    group.command("send", "van", "--to", "%s:%d" % relay.getsockname()), stdin=sp.PIPE, stderr=sp.DEVNULL
)
vehicle.stdin.write(b"x" * 700 + b"\n")
vehicle.stdin.close()
van = None
while not held:  # Passes on all but the packet that has the long report.
    if select.select([relay], [], [], 1)[0]:
        datagram, source = relay.recvfrom(2000)
        if source == server:
            relay.sendto(datagram, van)
        elif len(datagram) > 700:
            held.append(datagram)
        else:
            van = source
            relay.sendto(datagram, server)
vehicle.kill()
vehicle.wait()

if sys.argv[1:] != ["control"]:
    group.dial("slow", time.clock_gettime(time.CLOCK_BOOTTIME) + 0.5, shard["leader"])
time.sleep(1)
group.must("rekey")
rekeyed = time.monotonic()
time.sleep(11)
assert group.count_reports("van", via=1) == 1
age = time.monotonic() - rekeyed
relay.sendto(held[0], server)
time.sleep(2)
leader = next(it for it in group.status()["shards"] if it["id"] == shard["id"])["leader"]
print("the leader was", shard["leader"], "and is", leader)
is_saved = group.count_reports("van", via=1) == 2
verdict(is_saved, f"a packet under the old key, sent {age:.1f} s after the rekey, was saved: {is_saved}")
