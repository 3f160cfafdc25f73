"""table.md lets two keepers run at once. One is held up, for longer than --keep, just before it lists
`vehicles/`. The other meanwhile commits a new file there. The first then takes that for litter, by the log
as it had read it, and deletes it. No later round puts it back, nor does a new keeper, so `vehicles` cannot
be read until some vehicle of that prefix changes. With the argument `control`, nobody is held up."""

import atexit
import glob
import json
import os
import subprocess as sp
import sys
import time

from group import Group, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
void *opendir(const char *path) {
    const char *last = strrchr(path, '/');
    if (last && !strcmp(last, "/vehicles") && !rmdir(getenv("ARMED")))
        while (access(getenv("RESUMED"), F_OK)) usleep(50000);
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
"""
group = Group([1] * 5).found()
lake, armed, resumed, shim = (f"{group.root}/{name}" for name in ("lake", "armed", "resumed", "shim.so"))
sp.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
os.mkdir(lake)
group.must("archive", "set", lake, "--after", "5s")
group.must("enroll", "van1", "--home", "s1")
time.sleep(4)
keeper = ["table", lake, "--once", "--keep", "3s"]
table = group.must(*keeper).strip() + "/vehicles"

"control" in sys.argv or os.mkdir(armed)
paused = sp.Popen(
    group.command(*keeper),
    env={**os.environ, "LD_PRELOAD": shim, "ARMED": armed, "RESUMED": resumed},
    stdout=sp.DEVNULL,
)
atexit.register(paused.kill)
while os.path.exists(armed) and paused.poll() is None:
    time.sleep(0.1)
group.must("enroll", "van2", "--home", "s1")
time.sleep(4)
group.must(*keeper)
last_commit = max(glob.glob(f"{table}/_delta_log/*.json"))
live = [it["add"]["path"] for it in map(json.loads, open(last_commit)) if "add" in it]
time.sleep(4)
os.mkdir(resumed)
print("the first keeper exited with", paused.wait())

status = group.run(*keeper).returncode
missing = [path for path in live if not os.path.exists(f"{table}/{path}")]
verdict(
    missing,
    f"a later round exited with {status}, and the latest version of `vehicles` names files that are gone: {missing}",
)
