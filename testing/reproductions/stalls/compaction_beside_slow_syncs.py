"""On one server of five, which holds parity, one sync of the log in each 3 s takes 30 ms longer. Does `compact` end,
with about 300 kB to merge? With `erase`, the command is `erase --now`.

A compaction that stopped for such syncs would wait 300 s for each piece, and a command is given 120."""

import atexit
import contextlib
import glob
import os
import subprocess as sp
import sys
import threading
import time

from erasure_rig import until
from group import TIMED_OUT, need, noise, verdict
from rig import Rig

SHIM = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
int fdatasync(int fd) {
    static time_t last;
    char link[32], path[4096] = {0}, dial[300];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    snprintf(dial, sizeof dial, "%s.slow", getenv("DIALS"));
    int is_log = readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".raftlog");
    if (is_log && time(0) >= last + 3 && !access(dial, F_OK)) {
        last = time(0);
        usleep(30000);
        truncate(dial, 0);
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}"""

g = Rig([2, 2, 1], flush_bytes=64_000)
g.shim = f"{g.root}/shim.so"
sp.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", g.shim, "-ldl"], input=SHIM, text=True, check=True)
g.found()
for name in "lorry", "van":
    g.must("enroll", name)
need(g.send("lorry", noise(300), via=2), "the lorry's reports were not saved")
van = sp.Popen(g.command("send", "van", "--to", g.addresses(2)[0]), stdin=sp.PIPE, stdout=sp.DEVNULL)
atexit.register(van.kill)


def keep_the_log_syncing():
    with contextlib.suppress(OSError):
        while True:
            os.write(van.stdin.fileno(), b"moving\n")
            time.sleep(0.2)


threading.Thread(target=keep_the_log_syncing, daemon=True).start()
holder = until(
    lambda: next((it for it in g.servers if glob.glob(f"{g.data(it)}/shards/*/*.parity")), None),
    120,
    "a piece of parity",
)
g.dial("slow", "yes", holder)
until(lambda: not os.path.getsize(f"{g.root}/dial{holder}.slow"), 120, "a slow sync")
command = ["erase", "lorry", "--now", "--yes"] if "erase" in sys.argv else ["compact"]
done = g.run(*command)
need(done.returncode in (0, TIMED_OUT), f"{command} exited {done.returncode}: {done.stderr}")
verdict(done.returncode, f"`{' '.join(command)}` {'did not end' if done.returncode else 'ended'}")
