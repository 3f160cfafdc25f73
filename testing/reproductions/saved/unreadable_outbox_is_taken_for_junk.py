"""`send` takes a failed read of its outbox (EIO) for junk, and goes on.

block   One 16 KiB block of the file gives EIO while `send` opens it, and reads well from its first write on.
        The hidden reports' serials are given to new lines, so as many hidden ones are never sent. Every run exits 0.
whole   Every read of the file gives EIO for one run, while writes work. That run erases the whole file.
        The next run, on a sound disk, exits 0 and says nothing of the reports that were waiting.
dead    The block never reads again, and the error's advice is followed. Only that block's reports may be lost.
control The same runs with no read error."""

import os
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
static int written;
static int is_outbox(int fd) {
    char link[40], path[400] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, 399) > 0 && strstr(path, ".outbox/reports");
}
ssize_t pread64(int fd, void *b, size_t n, off64_t at) {
    if (is_outbox(fd) && at + n > atol(getenv("BAD_FROM")) && at < atol(getenv("BAD_TO"))
        && !(written && getenv("UNTIL_A_WRITE"))) return errno = EIO, -1;
    return ((ssize_t(*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, b, n, at);
}
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {
    written |= is_outbox(fd);
    return ((ssize_t(*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, b, n, at);
}
"""
mode = (sys.argv[1:] or ["block"])[0]
group = Group([2, 2, 1]).found()
shim = f"{group.root}/shim.so"
sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
group.must("enroll", "van")
up, down = group.addresses(1)[0], f"{group.net}.200:27100"


def send(lines, to, **fault):
    env = {**os.environ, **({"LD_PRELOAD": shim, **fault} if fault else {})}
    command = group.command("send", "van", "--to", to, "--patience", 2 if to == down else 30)
    done = sp.run(command, input="".join(f"{it}\n" for it in lines), text=True, capture_output=True, env=env)
    print(f"send of {len(lines)} lines exits {done.returncode}: {done.stderr.strip()[-230:]}")
    return done


def inverted(line):
    return bytes(byte ^ 255 for byte in line.encode())


def lines(tag, count):
    return [f"{tag}-{n}-".ljust(200, "x") for n in range(count)]


old, new = lines("old", 100), lines("new", 10)
assert send(["first"], up).returncode == 0
assert "the 100 lines" in send(old, down).stderr  # Out of coverage: they wait in the outbox.
folder = f"{group.dir}/vehicles/van/credentials.outbox"
data = open(f"{folder}/reports", "rb").read()
block = data.index(inverted(old[-1])) // 16384 * 16384
if mode == "block":
    last = send(new, up, BAD_FROM=str(block), BAD_TO=str(block + 16384), UNTIL_A_WRITE="1")
    if last.returncode:
        last = send(new, up)
elif mode == "dead":
    advice = send(new, up, BAD_FROM=str(block), BAD_TO=str(block + 16384)).stderr.split("`")[1]
    # What `dd` makes of a block that it cannot read.
    with open(f"{folder}/reports", "r+b") as file:
        os.pwrite(file.fileno(), bytes(16384), block)
    sp.run(advice, shell=True, cwd=folder, check=True)
    old = [it for it in old if 0 <= data.find(inverted(it)) < block]
    last = send(new, up)
else:
    if mode == "whole":
        assert send(new, up, BAD_FROM="0", BAD_TO=str(1 << 40)).returncode
    last = send(new, up)
after = send([], up)
saved = group.must("query", "van").splitlines()
lost = [[it[:6] for it in some if it not in saved] for some in (old, new)]
print("missing:", *lost)
verdict(
    after.returncode or any(lost),
    f"`send` exits {last.returncode}; the group lacks {len(lost[1])} of that run's 10 lines, and {len(lost[0])} of the 100 that waited",
)
