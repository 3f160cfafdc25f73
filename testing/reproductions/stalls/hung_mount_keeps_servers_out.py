"""While the archive's folder hangs, as a hard NFS mount does, one failed sync keeps a server out of
service until the mount is back.

A server reopens its storage after a failed write, and first waits for the archive's threads. A listing of
a folder has no timeout, so the thread of any backup is stuck. Three servers each have one bad moment, a
quarter of a minute apart, and acks stop. With `control` the folder is renamed instead, so that calls fail
at once."""

import rig

rig.SHIM = rig.SHIM.replace(
    "#include <time.h>",
    "#include <time.h>\n#include <dirent.h>\n#include <errno.h>\n#include <stdarg.h>\n#include <sys/stat.h>",
)
rig.SHIM = rig.SHIM.replace(
    "    return real(fd);",
    "    if (dial(\"eio\", text) && text[0] == '1') { errno = EIO; return -1; }\n    return real(fd);",
)
rig.SHIM += r"""
static void stall(const char *path) {
    char text[100];
    while (path && strstr(path, "/lake") && dial("mount", text) && text[0] == '1') usleep(50000);
}
DIR *opendir(const char *path) { stall(path); return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path); }
int open64(const char *path, int flags, ...) {
    va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest); stall(path);
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""
import os
import sys
import time

from group import verdict
from stores_rig import Fleet

group, everyone = Fleet(shim=True).found(), range(1, 6)
lake = f"{group.root}/lake"
os.mkdir(lake)
group.must("archive", "set", lake, "--after", "5s")
group.enroll("van")
assert group.report("van", ["first"])
time.sleep(5)

os.rename(lake, f"{lake}.gone") if "control" in sys.argv else group.dial("mount", 1, *everyone)
time.sleep(12)
assert group.report("van", ["while the mount hangs"])
for server in 3, 4, 5:
    group.dial("eio", 1, server)
    group.report("van", ["during a failed sync"], patience=2)
    time.sleep(1)
    group.dial("eio", 0, server)
    time.sleep(14)
is_acked = group.report("van", ["every disk works"], patience=30)
group.show("45 s after the last failed sync" if not is_acked else "afterwards")

os.rename(f"{lake}.gone", lake) if "control" in sys.argv else group.dial("mount", 0, *everyone)
recovers = group.report("van", ["the mount is back"], patience=30)
verdict(not is_acked, f"acknowledged while only the archive is out: {is_acked}; once it is back: {recovers}")
