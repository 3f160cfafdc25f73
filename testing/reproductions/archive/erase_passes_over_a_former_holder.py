"""A server is drained while it is down, and is started again. `erase --now` must not say that the bytes are gone, and
name nobody, while that server has every report in a Parquet file. With `hung` its disk hangs instead, so that it
must be named, and the command must fail."""

import glob
import sys
import time

from pyarrow import parquet

import rig
from group import noise, verdict
from rig import Rig

rig.SHIM += r"""
int fsync(int fd) {  /* So that every sync hangs, and not only the log's. */
    static int (*real)(int); if (!real) real = dlsym(RTLD_NEXT, "fsync");
    char text[100]; while (dial("hang", text)) usleep(50000);
    return real(fd);
}
int unlink(const char *path) {
    static int (*real)(const char *); if (!real) real = dlsym(RTLD_NEXT, "unlink");
    char text[100]; while (dial("hang", text)) usleep(50000);
    return real(path);
}
"""
group = Rig([2, 2, 2], shim=True).found()
group.must("enroll", "van", "--home", "s1")
lines = noise(50, 200)
assert group.send("van", lines, via=1)
group.must("compact")


def held(server):
    count = 0
    for path in glob.glob(f"{group.data(server)}/shards/0/*.parquet"):
        count += len({it.decode() for it in parquet.read_table(path)["payload"].to_pylist()} & set(lines))
    return count


time.sleep(3)
victim = next(server for server in group.servers if held(server))
other = victim % 6 + 1
mode = (sys.argv[1:] or ["restart"])[0]
if mode == "hung":
    group.dial("hang", "/", victim)
else:
    group.kill(victim)
time.sleep(5)
drained = group.run("drain", victim, "--server", other, timeout=60)
print("drain:", drained.returncode, drained.stdout)
if mode == "restart":
    group.start(victim)
time.sleep(2)
done = group.run("erase", "van", "--yes", "--now", "--server", other, timeout=240)
print("erase:", done.returncode, done.stdout, done.stderr)
at_once = held(victim)
print(*group.status().get("advice", []), sep="\n")
is_named = f"server {victim}" in done.stderr
verdict(
    (done.returncode != 1 or not is_named) if mode == "hung" else (done.returncode != 0 or at_once),
    f"when `erase --now` exited {done.returncode}, server {victim} had {at_once} of the 50 reports, and was "
    f"{'' if is_named else 'not '}named",
)
