"""`restore --in-place` is killed in its last step, by a preloaded library, as it notes the key that opened the group. The
group is then open, so the command must have said that it might be, and where readers are to go on. Vans must be able to
enrol and report, and a repeat of the command must lose nothing."""

import os
import subprocess as sp

from group import verdict
from restore_rig import Fleet

KILLER = r"""
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    static int keys;
    char text[1000] = {0};
    if (pread(fd, text, 999, 0) > 0 && strstr(text, "successor") && ++keys == 2) raise(SIGKILL);
    return syscall(SYS_fsync, fd);
}
"""

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.await_backups()
group.return_to_cold_copy()
killer = f"{group.root}/killer.so"
sp.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", killer], input=KILLER, text=True, check=True)
os.environ["LD_PRELOAD"] = killer
killed = group.run_from(group.dir, "restore", "--in-place", "--yes")
del os.environ["LD_PRELOAD"]
assert killed.returncode == -9
group.await_health()
group.enroll("van")
assert group.report("van", ["a"], patience=60)
group.await_backups()
group.must("restore", "--in-place", "--yes")
group.await_health()
found, error = group.query("van")
has_said = "opening the group" in killed.stderr and "feed --since" in killed.stdout
verdict(
    not has_said or found != ["a"],
    f"the killed command had given its advice: {has_said}; after a repeat the van has {found} ({error or 'no error'})",
)
