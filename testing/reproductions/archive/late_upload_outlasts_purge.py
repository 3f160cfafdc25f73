"""The request that makes an object appear is held up until `erase --now` has said that its reports are gone.

With the argument `s3` its sender is killed meanwhile, and the request arrives by itself. With `folder` it is
a rename that hangs."""

import atexit
import os
import re
import shutil
import subprocess as sp
import sys
import tempfile
import threading
import time

from erasure_rig import await_archiving, count_in, files_with, query, secrets, send, until
from group import verdict
from history_rig import new_group, one_van_a_part
from stores_rig import Bucket

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {  /* The first rename of part 0 hangs, as on a bad mount. */
    int is_held = strstr(from, "/shard-0/") && strstr(from, ".parquet#") && strstr(from, "-0-")
        && unlink(getenv("ARMED")) == 0;
    while (is_held && access(getenv("RELEASED"), F_OK) != 0) usleep(10000);
    int result = ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
    if (is_held) unlink(getenv("RELEASED"));
    return result;
}
"""
folder = tempfile.mkdtemp()
atexit.register(shutil.rmtree, folder)
armed, released, lake = f"{folder}/armed", f"{folder}/released", f"{folder}/lake"
open(armed, "w").close()

if "folder" in sys.argv:
    build = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/shim.so", "-ldl"]
    sp.run(build, input=SHIM, text=True, check=True)
    os.environ.update(LD_PRELOAD=f"{folder}/shim.so", ARMED=armed, RELEASED=released)
    os.mkdir(lake)
    url, left = lake, lambda: list(files_with(sent, lake))
else:
    bucket, once = Bucket(), threading.Lock()
    serve = bucket.serve

    def serve_late(request, body):
        is_last = re.search(r"/shard-0/.*-0-\w+\.parquet(\?uploadId=\d+)?$", request.path)
        is_held = is_last and request.command in ("PUT", "POST") and once.acquire(blocking=False)
        if is_held:
            os.remove(armed)
            until(lambda: os.path.exists(released), 600)
        answer = serve(request, body)
        if is_held:
            os.remove(released)
        return answer

    bucket.serve = serve_late
    url, left = bucket.url, lambda: [key for key, it in list(bucket.objects.items()) if count_in(it, sent)]

group = new_group()
van, other, _ = one_van_a_part(group)
sent, kept = send(group, van, secrets(20)), send(group, other, secrets(20))
group.must("compact")
group.must("archive", "set", url, "--after", "1s")
until(lambda: not os.path.exists(armed), 60, "the upload")
began = time.monotonic()
if "s3" in sys.argv:
    group.kill(*range(1, 6)), group.start(*range(1, 6))
await_archiving(group, sent)
group.must("archive", "set", url, "--after", "1day")
until(lambda: group.run("erase", van, "--now", "--yes", timeout=60).returncode == 0, 180, "the purge")
if left():
    verdict(True, f"the purge was said to be done, and the store has the erased reports in {left()}")
until(lambda: query(group, other) == kept, 30, "another vehicle's reports")

open(released, "w").close()
until(lambda: not os.path.exists(released), 30, "the request to arrive")
verdict(
    bool(left()),
    f"after a request that was {time.monotonic() - began:.0f} s late, erased reports are in {left()}",
)
