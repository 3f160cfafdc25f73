"""`erase --now` says that the bytes are gone from the archive, while a file there has them all.

The archive is a folder. A server is killed in an upload, which leaves NAME.parquet#1. A sweep deletes such
a file only once it is an hour old, and does not count it against the purge. The next sweep may be six
hours later. With the argument `control` nobody is killed."""

import atexit
import os
import shutil
import subprocess as sp
import sys
import tempfile

from erasure_rig import advice, await_archiving, files_with, lake_of, secrets, send, until
from group import verdict
from history_rig import new_group, one_van_a_part

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {  /* The first server to finish writing part 0 is killed. */
    if (strstr(from, "/shard-0/") && strstr(from, ".parquet#") && strstr(from, "-0-") && unlink(getenv("ARMED")) == 0) raise(SIGKILL);
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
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
os.environ.update(LD_PRELOAD=f"{folder}/shim.so", ARMED=f"{folder}/armed")

group = new_group()
van = one_van_a_part(group)[0]
sent = send(group, van, secrets(20))
if "control" not in sys.argv:
    open(f"{folder}/armed", "w").close()
lake = lake_of(group)
if "control" not in sys.argv:
    dead = until(
        lambda: [it for it, process in group.servers.items() if process.poll() is not None],
        60,
        "an upload to be cut short",
    )
    group.start(*dead)
await_archiving(group, sent)
lake_of(group, "1day")
group.await_health()

said = group.must("erase", van, "--now", "--yes", timeout=300)
left = files_with(sent, lake)
print("erase --now:", said.strip(), "\nstatus:", advice(group))
verdict(
    bool(left),
    f"after `erase --now`, these files of the archive have so many of the 20 erased reports: {left}",
)
