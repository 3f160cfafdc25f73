"""One object of a folder store has a bad sector (every read of it gives EIO, in the keeper)
when the keeper comes to add it. The keeper then commits nothing for that prefix for as long as that lasts, so after
`restore --in-place` the table stays on the lost history. With `control` the object is garbled instead."""

import glob
import os
import subprocess as sp
import sys

import pyarrow.parquet as parquet
from deltalake import DeltaTable

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int is_bad(int fd) {
    char link[40], path[400] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, 399) > 0 && !strcmp(path, getenv("BAD")) && (errno = EIO);
}
ssize_t read(int fd, void *to, size_t n) {
    return is_bad(fd) ? -1 : ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(fd, to, n);
}
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    return is_bad(fd) ? -1 : ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, n, at);
}
"""
group = Fleet([1] * 5).found().with_archive()
shim = f"{group.root}/shim.so"
sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
group.enroll("van")
root, env = f"{group.lake}/group-{group.id}", dict(os.environ)


def send(word):
    before = set(glob.glob(f"{root}/shard-0/*.parquet"))
    assert group.report("van", [f"{word}{n}" for n in range(3)], patience=60)
    group.await_archived()
    return max(set(glob.glob(f"{root}/shard-0/*.parquet")) - before, key=os.path.getsize)


def table(bad=None):
    print(
        sp.run(group.command("table", group.lake, "--once"), env=env, capture_output=True, text=True).stderr[
            -400:
        ]
    )
    files = [it.removeprefix("file://") for it in DeltaTable(root).file_uris()]
    if bad:
        assert bad in files, "the table leaves it out, and so gives short answers"
        files.remove(bad)
    return sorted(row["payload"].decode() for it in files for row in parquet.read_table(it).to_pylist())


send("early")
group.take_cold_copy()
send("lost")
assert "lost0" in table()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
bad = send("bad")
send("new")
if "control" in sys.argv:
    open(bad, "r+b").write(bytes(os.path.getsize(bad)))
else:
    env.update(LD_PRELOAD=shim, BAD=bad)
seen = [table(bad) for _ in range(3)][-1]
verdict("lost0" in seen or "new0" not in seen, f"after three rounds the table gives {seen}")
