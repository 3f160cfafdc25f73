"""The faults that shim.c makes from inside one server."""

import os
import shutil
import subprocess
from pathlib import Path


def build(folder):
    library = folder / "shim.so"
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O", source, "-o", library, "-ldl"], check=True)
    return library


class Dials:
    def __init__(self, library, folder):
        self._folder = folder
        self.environment = os.environ | {"LD_PRELOAD": str(library), "AUDIT_DIALS": str(folder)}
        folder.mkdir(parents=True)

    def set(self, name, value):
        (self._folder / "next").symlink_to(str(value))
        (self._folder / "next").rename(self._folder / name)

    def mend_disk(self):
        for dial in self._folder.glob("* *"):
            dial.unlink()
        shutil.rmtree(self._folder / "struck", ignore_errors=True)

    def has_struck(self):
        return (self._folder / "struck").exists()
