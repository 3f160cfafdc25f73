"""Every old disk's checkpoints are `damaged`, `missing` or `unreadable`, or its `directory` is damaged.
The restore must name those files. It must stop at one that it cannot read, and ask about any other."""

import glob
import os
import sys

from erasure_rig import secrets, send
from group import verdict
from restore_rig import Fleet

how = sys.argv[1]
group = Fleet([1] * 5, flush_bytes=16384).found().with_archive(after="1day")
group.enroll("van")
send(group, "van", secrets(200))
group.must("compact")
send(group, "van", secrets(10))
group.take_cold_copy()
disks = [f"{group.root}/copy{it}" for it in group.copied]
pattern = "directory" if how == "directory" else "shards/*/checkpoint"
files = [file for disk in disks for file in glob.glob(f"{disk}/{pattern}")]
assert files
for file in files:
    os.remove(file)
    if how == "unreadable":
        os.mkdir(file)
    elif how != "missing":
        with open(file, "wb") as damaged:
            damaged.write(bytes(100))

group.stop()
sources = ["--old-dir", group.dir, "--from", group.lake, "--disk", *disks]
group.dir = f"{group.root}/restored"
done = group.run("restore", *sources, *(["--yes"] if how == "unreadable" else []), timeout=300)
print(done.stdout, done.stderr)
is_named = any(file in done.stderr for file in files)
verdict(
    not (done.returncode and is_named), f"it ended with {done.returncode}; a bad file was named: {is_named}"
)
