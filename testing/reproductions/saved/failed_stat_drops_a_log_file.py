"""Servers 1, 2 and 3 alone have saved the latest reports, and the power is cut. As each of the three
starts again, ONE `stat` of its newest log file fails with EIO: the one by which the log's engine lists its
folder. The engine takes the file for absent, and writes a new one over it. Nothing notices, so the group
goes on, gives a short answer, and says that it is healthy. With the argument `control`, no call fails."""

import os
import sys
import time

import rig
from group import noise, verdict
from rig import Rig, end_of_log

rig.SHIM += r"""
#include <errno.h>
#include <sys/stat.h>
static int is_listing;  /* The engine locks its folder, and then lists it. */
int our_open(const char *path, int flags, int mode) __asm__("open64");
int our_open(const char *path, int flags, int mode) {
    static int (*real)(const char *, int, int); if (!real) real = dlsym(RTLD_NEXT, "open64");
    is_listing |= strstr(path, "/log/LOCK") != NULL;
    return real(path, flags, mode);
}
int statx(int at, const char *path, int flags, unsigned mask, struct statx *found) {
    static int (*real)(int, const char *, int, unsigned, struct statx *), calls; if (!real) real = dlsym(RTLD_NEXT, "statx");
    char text[100]; const char *volatile name = path;
    if (is_listing && name && dial("stat", text) && strstr(name, text) && !calls++) return errno = EIO, -1;
    return real(at, path, flags, mask, found);
}
"""
group = Rig([1] * 5, shim=True).found()
group.must("quota", "--reports-per-s", 100_000, "--bytes-per-s", 100_000_000, "--backlog", 100_000, "--yes")
group.must("enroll", "van", "--home", "s1")
assert group.send("van", noise(25_000), via=1)  # Fills the log's first file.
time.sleep(3)
group.power_off(4, 5)
assert group.send("van", noise(100), via=1)
group.power_off(1, 2, 3)

for server in () if sys.argv[1:] == ["control"] else (1, 2, 3):
    group.dial("stat", os.path.basename(end_of_log(group.data(server))[0]), server)
group.start(1, 2, 3, 4, 5)
time.sleep(3)
group.dial("stat", "", 1, 2, 3)
group.start(*[it for it in (1, 2, 3) if group.servers[it].poll() is not None])  # As systemd would.
time.sleep(22)
print(
    "errors logged by the three:",
    sum(open(f"{group.root}/server{it}.log").read().count("ERROR") for it in (1, 2, 3)),
)
count, condition = group.await_count("van", via=4), group.show("after the power cut").get("condition")
verdict(
    count < 25_100,
    f"a query gave {count} of 25100 acknowledged reports, and status said {condition}",
)
