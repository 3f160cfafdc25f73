"""A backup may be replaced between the reading of a folder and the `stat` of each name in it. Here every `stat` of shard
0's present backups finds them gone. The keeper must not take the one from before `rekey --fresh` for the latest, and
with `restore`, that command must not take the shard for one with no backup."""

import os
import subprocess as sp
import sys

import pyarrow.parquet
from deltalake import DeltaTable

from group import verdict
from restore_rig import Fleet, Restored

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
int statx(int folder, const char *path, int flags, unsigned mask, void *to) {
    if (path && strstr(path, getenv("GONE"))) return errno = ENOENT, -1;
    return ((int (*)(int, const char *, int, unsigned, void *))dlsym(RTLD_NEXT, "statx"))(folder, path, flags, mask, to);
}
"""
group = Fleet([1] * 5).found().with_archive()
shim = f"{group.root}/shim.so"
sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
session = group.enroll("van")
assert group.report("van", ["a"], patience=60)
group.await_archived()
if "restore" not in sys.argv:
    group.must("rekey", "--fresh")
group.must("revoke", "van")
group.await_backups()
group.stop()
series = max(tuple(map(int, name.split("-")[:2])) for name in group.backups()[0])
os.environ.update(LD_PRELOAD=shim, GONE="/backups/0/%d-%d-" % series)

if "restore" in sys.argv:
    new = Restored(group, "--group", group.id)
    del os.environ["LD_PRELOAD"]
    reports = new.found().query(session)[0]
    verdict(reports != ["a"], f"the van has {reports}")
group.must("table", group.lake, "--once")
live = DeltaTable(f"{group.lake}/group-{group.id}/vehicles").file_uris()
rows = [row for it in live for row in pyarrow.parquet.read_table(it.removeprefix("file://")).to_pylist()]
verdict([it["revoked"] for it in rows] != [True], f"the table of vehicles has {rows}")
