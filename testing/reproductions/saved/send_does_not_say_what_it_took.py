"""One read of the outbox fails while `send` is taking lines. It says "Its reports are kept, so try again", and not how
many lines it took. The same input is sent again, and its first lines are saved twice.
With `control` the read fails as the outbox is opened, where the same words are right."""

import os
import re
import subprocess as sp
import sys

from group import Group, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int writes;
static int is_outbox(int fd) {
    char link[40], path[400] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, 399) > 0 && strstr(path, ".outbox/reports");
}
ssize_t pread64(int fd, void *b, size_t n, off64_t at) {
    if (writes >= atoi(getenv("AFTER")) && is_outbox(fd)) return errno = EIO, -1;
    return ((ssize_t(*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, b, n, at);
}
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {
    writes += is_outbox(fd);
    return ((ssize_t(*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, b, n, at);
}
"""
group = Group([2, 2, 1]).found()
shim = f"{group.root}/shim.so"
sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
group.must("enroll", "van")
assert group.send("van", ["first"], via=1)
lines = [f"line{n}" for n in range(100)]
env = {**os.environ, "LD_PRELOAD": shim, "AFTER": "0" if "control" in sys.argv else "40"}
command = group.command("send", "van", "--to", group.addresses(1)[0])
failed = sp.run(command, input="\n".join(lines), text=True, capture_output=True, env=env, timeout=60)
print(failed.returncode, failed.stderr)
taken = re.search(r"took (\d+) line", failed.stderr)
assert failed.returncode and group.send("van", lines[int(taken[1]) if taken else 0 :], via=1)
saved = group.must("query", "van").split()
twice = len(saved) - len(set(saved))
missing = set(lines) - set(saved)
# It says that the next line may have been taken.
verdict(twice > 1 or missing, f"{twice} lines were saved twice, and {len(missing)} never")
