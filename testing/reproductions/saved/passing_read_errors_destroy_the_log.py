"""passing_read_errors_destroy_the_log.py [restart|five|writes]. The disks of three servers return EIO for
a while, and then work again. No byte on any of them is ever wrong. A server that reopens its storage
meanwhile takes the error for damage: it cuts or sets aside its log and its checkpoints, and starts blank.
So the shards stop for good, and their acknowledged reports cannot be read.

default For 25 s, one read in five fails, and one write in ten. Nobody restarts anything. restart The three
are restarted, and every read fails for their first 3 s. five Likewise all five. No command brings that
group back. writes The control: as the default, but only writes fail. The group comes back by itself."""

import glob
import os
import sys
import time

import rig
from group import noise, verdict
from rig import Rig

rig.SHIM += r"""
#include <errno.h>
static int fails(const char *name, int fd) {  /* The dial holds a percentage. */
    char text[100], link[40], path[300] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 299) <= 0 || !strstr(path, "/data") || !dial(name, text) || random() % 100 >= atoi(text)) return 0;
    return errno = EIO;
}
ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    static ssize_t (*real)(int, void *, size_t, off64_t); if (!real) real = dlsym(RTLD_NEXT, "pread64");
    return fails("reads", fd) ? -1 : real(fd, bytes, count, at);
}
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    static ssize_t (*real)(int, const void *, size_t, off64_t); if (!real) real = dlsym(RTLD_NEXT, "pwrite64");
    return fails("writes", fd) ? -1 : real(fd, bytes, count, at);
}
__attribute__((constructor)) static void seed(void) { srandom(getpid()); }
"""
mode = (sys.argv[1:] or ["flaky"])[0]
hurt = (1, 2, 3, 4, 5) if mode == "five" else (1, 2, 3)
group = Rig([1] * 5, shim=True).found()
group.must("enroll", "van", "--home", "s1")
assert group.send("van", noise(200, 100), via=1) and group.count_reports("van", via=4) == 200

if mode in ("restart", "five"):
    group.kill(*hurt)
    group.dial("reads", 100, *hurt)
    group.start(*hurt)
    time.sleep(3)
else:
    group.dial("reads", 0 if mode == "writes" else 20, *hurt)
    group.dial("writes", 10, *hurt)
    time.sleep(25)
group.dial("reads", 0, *hurt)
group.dial("writes", 0, *hurt)

end = time.monotonic() + 60
while (count := group.count_reports("van", via=4)) != 200 and time.monotonic() < end:
    for server in [it for it in hurt if group.servers[it].poll() is not None]:  # As systemd would.
        group.start(server)
    time.sleep(1)
is_acked = group.send("van", ["after"], via=4, patience=10)
group.show("the disks work again")
for server in hurt:
    print(
        f"server {server} set aside:",
        [os.path.basename(it) for it in glob.glob(f"{group.data(server)}/**/*.damaged", recursive=True)],
    )
verdict(
    count != 200 or not is_acked,
    f"after the errors had passed, a query gave {count} of 200 acknowledged reports; a new one was acked: {is_acked}",
)
