"""The power fails while `send --key` syncs a batch of lines, and one page in the middle of that batch has not reached the
disk. The guide's loop then repeats the command, with the same file, until it exits 0. Each line must be saved once.

A preloaded library stands for the power cut. It keeps a copy of the outbox at each sync, and kills `send` in one."""

import os
import subprocess as sp
from pathlib import Path

from group import Group, need, verdict

PAGE = 4096
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static long written, batches;
static int is_outbox(int fd) {
    char link[40], path[400] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int n = readlink(link, path, 399); return n > 8 && !strcmp(path + n - 8, "/reports");
}
ssize_t pwrite64(int fd, const void *bytes, size_t n, off64_t at) {
    ssize_t (*real)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    if (is_outbox(fd) && n < 16384) written += n;
    return real(fd, bytes, n, at);
}
static int sync_as(const char *name, int fd) {
    if (is_outbox(fd)) {
        if (written > 12000 && ++batches == 2) raise(SIGKILL);
        static char bytes[1 << 21];
        int copy = open(getenv("SYNCED"), O_WRONLY | O_CREAT | O_TRUNC, 0600);
        written = 0;
        if (write(copy, bytes, pread(fd, bytes, sizeof bytes, 0)) < 0) abort();
        close(copy);
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}
int fdatasync(int fd) { return sync_as("fdatasync", fd); }
int fsync(int fd) { return sync_as("fsync", fd); }
"""

del os.environ["WRENFIELD_NEW_LINES"]
group = Group([1] * 5).found()
group.must("enroll", "van")
shim, synced = f"{group.root}/cut.so", Path(f"{group.root}/synced")
sp.run(["gcc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
lines = [f"{n:04}-{'x' * 150}" for n in range(3000)]
text = "".join(f"{it}\n" for it in lines)
send = "send", "van", "--key", "trip", "--patience", 90, "--to"
cut = os.environ | {"LD_PRELOAD": shim, "SYNCED": str(synced)}
first = sp.run(group.command(*send, f"{group.net}.99:27100"), input=text, text=True, env=cut)
need(first.returncode == -9, "the cut")

outbox = Path(f"{group.dir}/vehicles/van/credentials.outbox/reports")
old, new = synced.read_bytes(), outbox.read_bytes()
at = [at for at in range(0, len(old), PAGE) if old[at : at + PAGE] != new[at : at + PAGE]][-3]
with open(outbox, "r+b") as file:
    os.pwrite(file.fileno(), old[at : at + PAGE], at)

exits = []
while 0 not in exits and len(exits) < 4:
    exits.append(group.run(*send, group.addresses(1)[0], input=text).returncode)
saved = group.must("query", "van").split()
verdict(
    exits[-1] or sorted(saved) != lines,
    f"the repeats exit {exits}, and {len(set(saved))} of {len(lines)} lines are saved, as {len(saved)} reports",
)
