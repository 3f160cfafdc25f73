"""A server's data directory, and what can befall it."""

import fcntl
import os
import shutil
import struct
import subprocess
import time
from contextlib import nullcontext, suppress

from harms import written

EXT4_IOC_SHUTDOWN = 0x8004587D
NOLOGFLUSH = 2
IMAGE_BYTES = 1 << 30  # sparse
UNMOUNT_TRIES = 100


class Disk:
    def __init__(self, folder, can_lose_power):
        self._image = folder / "image"
        self._mount_point = folder / "disk"
        self._backup = folder / "backup"
        self._canary = self._mount_point / "canary"
        self._filler = self._mount_point / "filler"
        self.data = self._mount_point / "data"
        self._mount_point.mkdir(parents=True)
        if can_lose_power:
            with open(self._image, "w") as image:
                image.truncate(IMAGE_BYTES)
            subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_journal_init=1", self._image], check=True)
            self._mount()

    def lose_power(self):
        """Drops whatever was not synced. The server must already be frozen."""
        self._insist_on_our_own_mount()
        with suppress(OSError) if self._filler.exists() else nullcontext():  # there may be no room for it
            self._canary.write_text("never synced")
        handle = os.open(self._mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))
        finally:
            os.close(handle)

    def regain_power(self):
        # The kernel may hold the dead server's files for a moment longer.
        for _ in range(UNMOUNT_TRIES):
            if subprocess.run(["umount", self._mount_point], capture_output=True).returncode == 0:
                break
            time.sleep(0.2)
        else:
            raise RuntimeError(f"{self._mount_point} stayed busy")
        self._mount()
        if self._canary.exists() and self._canary.read_text():
            raise RuntimeError(
                "a write that was never synced outlived a power loss, so the loss was not real"
            )

    def back_up(self):
        shutil.rmtree(self._backup, ignore_errors=True)
        shutil.copytree(self.data, self._backup)

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)
        self._sync()

    def roll_back(self):
        """As to a snapshot of the device. With its `origin`, the server would know that it was a copy."""
        shutil.rmtree(self.data, ignore_errors=True)
        shutil.copytree(self._backup, self.data)
        (self.data / "origin").unlink(missing_ok=True)
        self._sync()

    def fill(self, reserves_left):
        """As something else on the machine might. With none left, not even root can write."""
        self._insist_on_our_own_mount()
        self.free()
        space = os.statvfs(self._mount_point)
        blocks = space.f_bavail - reserves_left * space.f_blocks / 20 if reserves_left else space.f_blocks
        with open(self._filler, "w") as filler, suppress(OSError):  # the last runs out of room, as it should
            os.posix_fallocate(filler.fileno(), 0, int(blocks) * space.f_frsize)

    def free(self):
        self._filler.unlink(missing_ok=True)

    def harm_each(self, pattern, harm, dice):
        paths = [path for path in sorted(self.data.rglob(pattern)) if path.is_file()]
        if not paths:
            raise RuntimeError(f"{self.data} has no {pattern} to damage")
        for path in paths:
            with suppress(FileNotFoundError):  # a running server has deleted it
                harm(path, dice)
        self._sync()

    def end_of_log(self):
        """The newest file of the log, and a place in the last batch that was written to it."""
        path = max(self.data.glob("log/*.raftlog"))
        return path, written(path) - 2

    def _insist_on_our_own_mount(self):
        """Halting or filling a plain folder's file system would hit the whole machine."""
        if not (self._image.exists() and self._mount_point.is_mount()):
            raise RuntimeError(f"{self._mount_point} is not a disk of its own: pass can_lose_power")

    def _sync(self):
        if self._image.exists():
            subprocess.run(["sync", "--file-system", self._mount_point], check=True)

    def _mount(self):
        # A long commit interval, so that only the server's own syncs save anything.
        subprocess.run(
            ["mount", "-o", "loop,commit=300,noinit_itable", self._image, self._mount_point], check=True
        )
