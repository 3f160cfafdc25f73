"""table.md: "No report twice, and nothing half done", and the keeper "may be killed at any time". The lost history split a
shard. In its first round after `restore --in-place`, the keeper commits the parent's new reports, and only in later
commits takes out the lost children's. Here it is killed after the first. With `control` the lost history did not split.
It needs deltalake."""

import collections
import os
import subprocess as sp
import sys

import pyarrow.parquet as parquet
from deltalake import DeltaTable

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place()

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
int linkat(int a, const char *from, int b, const char *to, int flags) {
    int done = ((int (*)(int, const char *, int, const char *, int))dlsym(RTLD_NEXT, "linkat"))(a, from, b, to, flags);
    if (strstr(to, "_delta_log/") && strstr(to, ".json")) raise(SIGKILL);
    return done;
}
"""
group = Fleet([1] * 5).found().with_archive()
shim = f"{group.root}/shim.so"
sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
group.enroll("van")


def send(word):
    assert group.report("van", [f"{word}{n}" for n in range(3)], patience=60)
    group.await_archived()


send("early")
group.take_cold_copy()
if "control" not in sys.argv:
    wait_for("the split", lambda: group.run("split", 0).returncode == 0)
send("lost")
root = group.must("table", group.lake, "--once").strip()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
send("new")
killed = sp.run(group.command("table", group.lake, "--once"), env={**os.environ, "LD_PRELOAD": shim})
assert killed.returncode == -9
files = [it.removeprefix("file://") for it in DeltaTable(root).file_uris()]
rows = [row for it in files for row in parquet.read_table(it).to_pylist()]
table = sorted((it["seq"], it["payload"].decode()) for it in rows)
twice = sum(count > 1 for count in collections.Counter(seq for seq, _ in table).values())
verdict(twice, f"{twice} sequence numbers are in the table twice: {table}")
