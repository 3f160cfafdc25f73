"""One failed sync during a wipe of the log ends the process with a panic. With the argument `control`, the
one failed sync is of an ordinary write to the log, and the server takes itself out of service and comes
back, as documented."""

import atexit
import os
import shutil
import subprocess as sp
import sys
import tempfile

from erasure_rig import secrets, send
from group import verdict
from history_rig import enroll, new_group

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[40], path[300] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 299) > 0 && strstr(path, "/data3/log/") && strstr(path, getenv("KIND")) && unlink(getenv("ARMED")) == 0)
        return errno = EIO, -1;
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
"""
folder = tempfile.mkdtemp()
atexit.register(shutil.rmtree, folder)
sp.run(
    ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/shim.so", "-ldl"],
    input=SHIM,
    text=True,
    check=True,
)
os.environ.update(
    LD_PRELOAD=f"{folder}/shim.so",
    ARMED=f"{folder}/armed",
    KIND=".raftlog" if "control" in sys.argv else ".rewrite",
)

group = new_group()
enroll(group, "van")
send(group, "van", secrets(5))
open(f"{folder}/armed", "w").close()
done = group.run("erase", "van", "--now", "--yes", timeout=30)
assert not os.path.exists(f"{folder}/armed"), "no sync failed"
code = group.servers[3].poll()
print(
    "erase --now:",
    done.returncode,
    *[line[:250] for line in open(f"{group.root}/server3.log") if "panic" in line][:2],
)
verdict(code is not None, f"after one failed sync, the exit status of server 3 is {code}")
