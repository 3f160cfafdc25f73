"""scrub_reads_the_page_cache.py [control]. Needs root. Each server has an ext4 disk on a loop device, and
its history fits in memory. One bit flips ON ONE DISK. That server then makes a whole pass of its scrubber
(after a kill -9, rather than six hours), and `status --wait` says healthy. The same then happens on a
second disk, and later on a third. At last the machines are rebooted. Is the history still there? `control`
drops the piece from the page cache before each pass, as the scrubber of the log does for its own files."""

import os
import sys

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"}
    )
import atexit
import glob
import os
import re
import shutil
import subprocess as sp
import sys

from group import Group, verdict
from history_rig import one_van_a_part, pieces, send_all

group, ALL = Group([1] * 5), range(1, 6)
image = lambda server: f"{group.root}/disk{server}.img"
mount = lambda server: sp.run(["mount", "-o", "loop", image(server), group.data(server)], check=True)


def unmount():
    group.kill(*group.servers)
    for server in ALL:
        sp.run(["umount", group.data(server)], stderr=sp.DEVNULL)


atexit.register(unmount)
for server in ALL:
    group.edit(group.config(server), r"\A", f'runtime_dir = "{group.root}/run{server}"\n')
    os.makedirs(group.data(server), exist_ok=True)
    sp.run(["mkfs.ext4", "-q", image(server), "400M"], check=True, stdout=sp.DEVNULL)
    mount(server)
vans = one_van_a_part(group.found())
assert send_all(group, vans, 2000, patience=30)
group.must("compact")


def flip_on_the_disk(server):
    (path,) = pieces(group, server)
    block = int(
        re.search(
            r"^ *0: +0\.\. *\d+: +(\d+)\.\.",
            sp.check_output(["filefrag", "-v", "-b1024", path], text=True),
            re.M,
        ).group(1)
    )
    with open(image(server), "r+b") as disk, open(path, "rb") as file:
        offset = 200_000
        byte = os.pread(disk.fileno(), 64, block * 1024 + offset)
        assert byte == os.pread(file.fileno(), 64, offset), "set-up failed: that is not where the file is"
        os.pwrite(disk.fileno(), bytes([byte[0] ^ 1]), block * 1024 + offset)
        if "control" in sys.argv:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


for server in 1, 2, 3:
    flip_on_the_disk(server)
    group.kill(server), group.start(server)
    group.must("status", "--wait", "--timeout", "100s")
    status, is_found = group.status(), bool(glob.glob(f"{group.data(server)}/shards/0/*.damaged"))
    print(
        f"a bit flips on disk {server}; after a whole pass it is {status['servers'][server - 1]['scrub']}, the group is {status['condition']},",
        "and the damage has",
        "been repaired" if is_found else "NOT been found",
        flush=True,
    )

unmount()
for server in ALL:
    shutil.rmtree(f"{group.root}/run{server}", ignore_errors=True), mount(server)
group.start(*ALL)
group.run("status", "--wait", "--timeout", "30s")
counts = [group.count_reports(van, 4) for van in vans]
print("after the reboot:", *group.status()["advice"][:3], sep="\n  ")
verdict(
    counts != [2000] * 3,
    f"with one flipped bit at a time, and `healthy` after each, the vehicles' 2000 reports now read as {counts}",
)
