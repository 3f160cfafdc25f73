"""Where a job keeps its data. In memory, no build or other job can hold up its servers' syncs."""

import contextlib
import os
import tempfile
from fnmatch import fnmatchcase
from pathlib import Path

MEMORY = "/dev/shm"
# Servers judge a disk by its free space, and a container's /dev/shm is often 64 MB.
LEAST_FREE_BYTES = 8 << 30
ON_DISK = [
    it for it in Path(__file__).with_name("on-disk").read_text().splitlines() if it and not it.startswith("#")
]


def memory_will_do() -> bool:
    with contextlib.suppress(OSError):
        found = os.statvfs(MEMORY)
        # Cases compile libraries into their folders, and load them.
        may_run = not found.f_flag & os.ST_NOEXEC
        return may_run and found.f_bavail * found.f_frsize >= LEAST_FREE_BYTES and os.access(MEMORY, os.W_OK)
    return False


def scratch_for(job: str) -> tempfile.TemporaryDirectory[str]:
    """A folder for the job's TMPDIR."""
    stays = tempfile.gettempdir().startswith(MEMORY) or any(fnmatchcase(job, it) for it in ON_DISK)
    parent = MEMORY if not stays and memory_will_do() else None
    folder = tempfile.TemporaryDirectory(dir=parent, ignore_cleanup_errors=True)
    os.chmod(folder.name, 0o1777)
    return folder
