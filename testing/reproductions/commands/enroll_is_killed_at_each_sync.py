"""`enroll` is killed at its first sync, then at its second, and so on, for one vehicle and for a file of them. The operator
then repeats it, the file with another --out and --skip-existing. Each vehicle must end up with one key, which the ledger has."""

import itertools
import json
import os
import subprocess as sp
from pathlib import Path

from group import Group, need, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
static int sync_as(const char *name, int fd) {
    static int syncs;
    if (++syncs == atoi(getenv("KILL_AT"))) raise(SIGKILL);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}
int fdatasync(int fd) { return sync_as("fdatasync", fd); }
int fsync(int fd) { return sync_as("fsync", fd); }
"""
group = Group([1] * 5).found()
shim, root, faults = f"{group.root}/kill.so", Path(group.root), []
sp.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)


def is_killed(nth, *words):
    environment = os.environ | {"LD_PRELOAD": shim, "KILL_AT": str(nth)}
    code = sp.run(group.command("enroll", *words), env=environment, capture_output=True).returncode
    need(code == -9 or code == 0 and nth > 2, f"`enroll` exited {code} at sync {nth}")
    return code == -9


def is_in_the_ledger(name, credentials):
    lines = Path(group.dir, "authority/vehicles.csv").read_text().splitlines()
    return any(it.startswith(f"{name},") and it.split(",")[2] in json.dumps(credentials) for it in lines)


for nth in itertools.count(1):
    if not is_killed(nth, name := f"bus-{nth}"):
        break
    group.run("enroll", name)
    file = Path(group.dir, "vehicles", name, "credentials.json")
    faults += [name] * (not file.exists() or not is_in_the_ledger(name, json.loads(file.read_text())))

for nth in itertools.count(1):
    names, csv = [f"van-{nth}-{it}" for it in range(3)], root / f"fleet-{nth}.csv"
    csv.write_text("\n".join(["name", *names]))
    if not is_killed(nth, "--csv", csv, "--out", root / f"keys-{nth}-first"):
        break
    group.must("enroll", "--csv", csv, "--out", root / f"keys-{nth}-second", "--skip-existing")
    keys = [json.loads(line) for it in root.glob(f"keys-{nth}-*") for line in it.read_text().splitlines()]
    is_whole = [it["name"] for it in keys] == names and all(is_in_the_ledger(it["name"], it) for it in keys)
    faults += [csv.name] * (not is_whole)

drafts = [it.name for it in root.glob("keys-*.unfinished")]
verdict(faults or drafts, f"without their keys: {faults}; drafts that are left: {drafts}")
