"""Six servers keep up with 48,000 reports a second, on a host where their loops wait for a core for 40% of
the time. The vehicles then lose coverage for 8 s. Nothing else changes. Does the queue ever clear? It
needs `wrenfield-lab` beside WRENFIELD. So that it does not depend on the machine, a preloaded library
supplies that reading, and the servers really have cores to spare. `neighbours`: the reading is true, and
the servers share three cores with busy loops. Tune NEIGHBOURS and RATE until the loops wait for about 0.6.
`control`, with either: the reading is always zero."""

import atexit
import glob
import os
import re
import shutil
import subprocess as sp
import sys
import tempfile
import time

from group import BINARY, verdict

IS_REAL, RATE = "neighbours" in sys.argv, int(os.environ.get("RATE", 48_000))
NEIGHBOURS = int(os.environ.get("NEIGHBOURS", 24)) * IS_REAL
CORES = os.environ.get("CORES", ",".join(map(str, sorted(os.sched_getaffinity(0))[-3 if IS_REAL else 0 :])))
root, binary = tempfile.mkdtemp(), os.path.abspath(BINARY)
open(
    f"{root}/load.toml", "w"
).write(f"""name = "shared"\nseed = 1\nduration_s = 100\n[cluster]\nsites = 3\nservers_per_site = 2
[[group]]\nname = "vans"\ncount = {RATE // 4}\nperiod_s = 0.25\npayload = [[1, 100, 200]]
[[event]]\nat_s = 30\ndo = "offline"\nvehicles = {{}}\nfor_s = 8\n""")
SHIM = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
static int stats = -1;
int open64(const char *path, int flags, int mode) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64"), fd = real(path, flags, mode);
    if (strstr(path, "/schedstat")) stats = fd;
    return fd;
}
long pread64(int fd, char *text, size_t len, long at) {
    static long (*real)(int, char *, size_t, long); if (!real) real = dlsym(RTLD_NEXT, "pread64");
    if (fd != stats) return real(fd, text, len, at);
    struct timespec t; clock_gettime(CLOCK_BOOTTIME, &t);
    return snprintf(text, len, "0 %.0f 0\n", SHARE * (t.tv_sec * 1e9 + t.tv_nsec));
}"""
share = 0 if "control" in sys.argv else 0.4
sp.run(
    ["gcc", "-shared", "-fPIC", f"-DSHARE={share}", "-xc", "-", "-o", f"{root}/shim.so", "-ldl"],
    input=SHIM,
    text=True,
    check=True,
)
preload = "" if IS_REAL and share else f"env LD_PRELOAD={root}/shim.so"
open(f"{root}/pinned", "w").write(
    f'#!/bin/sh\n[ "$1" = server ] && exec taskset -c {CORES} {preload} {binary} "$@"\nexec {binary} "$@"\n'
)
os.chmod(f"{root}/pinned", 0o755)
neighbours = [
    sp.Popen(["taskset", "-c", CORES, "sh", "-c", "while :; do :; done"]) for _ in range(NEIGHBOURS)
]
drill = sp.Popen(
    [
        f"{os.path.dirname(binary)}/wrenfield-lab",
        "drill",
        f"{root}/load.toml",
        "--wrenfield",
        f"{root}/pinned",
        "--out",
        f"{root}/out",
    ],
    stdout=sp.PIPE,
    stderr=sp.STDOUT,
    text=True,
)
atexit.register(
    lambda: (
        [it.terminate() for it in neighbours + [drill]],
        drill.communicate(),
        shutil.rmtree(root, ignore_errors=True),
    )
)


def loops():
    """The mean shares of time for which the servers' loops ran, and waited for a core, in a second."""
    servers = [
        it.split("/")[2]
        for it in glob.glob("/proc/[0-9]*/exe")
        if os.path.exists(it) and f"server\0--config\0{root}" in open(it[:-3] + "cmdline").read()
    ]
    read = lambda: [
        sum(int(open(f"/proc/{it}/schedstat").read().split()[n]) for it in servers) for n in (0, 1)
    ]
    before, _ = read(), time.sleep(1)
    return "loops really run %.2f, and wait %.2f" % tuple(
        (b - a) / 1e9 / len(servers) for a, b in zip(before, read())
    )


queued = {}
for line in drill.stdout:
    if found := re.match(r" *(\d+) s +(\d+) acks/s, (\d+) reports queued", line):
        second, acks, queued[int(found[1])] = map(int, found.groups())
        if second % 10 < 2:
            print(f"{second:4} s {acks:7} acks/s {queued[second]:8} queued;", loops(), flush=True)
        if second >= 98 or second > 44 and queued[second] < RATE // 4:
            break
calm = [count for second, count in queued.items() if 6 <= second <= 30]
if not calm or sorted(calm)[len(calm) // 2] > RATE // 4:
    sys.exit("set-up failed: the group did not keep up before the outage; lower RATE or NEIGHBOURS")
last = max(queued)
verdict(
    queued[last] > 4 * RATE,
    f"the outage left {8 * RATE:,} reports queued, and {last - 38} s after it there were {queued[last]:,}",
)
