"""`restore` is killed while it writes the new group's folder, and then refuses to be run again.

A preloaded library kills it at its first sync of a file in the new `authority/`. With `authority` or `group`,
it does so as soon as that folder has its founding.json."""

import os
import subprocess as sp
import sys

from group import noise, verdict
from restore_rig import Fleet, Restored

KILLER = r"""
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[40], path[300] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 280) > 0 && IS_DUE) raise(SIGKILL);
    return syscall(SYS_fsync, fd);
}
"""
is_due = 'strstr(path, "/authority/")'
if folder := "".join(sys.argv[1:]):
    is_due = f'strstr(strcat(path, "/founding.json"), "/{folder}/founding.json") && !access(path, F_OK)'
KILLER = KILLER.replace("IS_DUE", is_due)

group = Fleet([2, 2, 1]).found().with_archive()
group.enroll("van")
assert group.report("van", reports := noise(20))
group.await_archived()
group.lose_every_disk()

killer = f"{group.root}/killer.so"
sp.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", killer], input=KILLER, text=True, check=True)
os.environ["LD_PRELOAD"] = killer
restored = Restored(group)
del os.environ["LD_PRELOAD"]
assert restored.said.returncode == -9 and os.path.exists(f"{restored.dir}/authority"), restored.said

restored.said = sp.run(restored.said.args, capture_output=True, text=True)
if restored.said.returncode:
    verdict(True, f"the same command now says: {restored.said.stderr.splitlines()[-1]}")
found, error = restored.found().query("van")
folders = [it for it in os.listdir(group.lake) if it.startswith("group-")]
verdict(
    found != reports or len(folders) != 2,
    f"the second run gave {len(found)} of 20 reports ({error or 'no error'}), and the store has {folders}",
)
