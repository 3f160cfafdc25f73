"""Rehearsing `restore --in-place` on spare machines destroys the running group's archived reports,
although docs/disaster-recovery.md says "A restore changes nothing that the running group uses, so you can
rehearse on spare machines".

The spare machines are a network namespace of their own, with the cold copy, a copy of the authority's
folder, and the same store. The running group has one erasure waiting for its purge, as it does for up to
14 days. The rehearsal purges the running group's folder. With the argument `control` there is no
rehearsal."""

import atexit
import os
import re
import shutil
import subprocess as sp
import sys
import time

from erasure_rig import (
    advice,
    await_archiving,
    files_with,
    lake_of,
    query,
    secrets,
    send,
    take_cold_copy,
    told,
)
from group import BINARY, Group, verdict
from history_rig import new_group, one_van_a_part

if sys.argv[1:2] == ["spare"]:
    import fcntl
    import socket
    import struct

    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sh14x", b"lo", 0x41))
    root, servers = sys.argv[2], []
    shutil.copytree(f"{root}/group", f"{root}/spare/group")
    for server in range(1, 6):
        shutil.copytree(f"{root}/copy/{server}", f"{root}/spare/data{server}")
        config = f"{root}/spare/group/servers/{server}/server.toml"
        Group.edit(config, rf"{re.escape(root)}/(data|run|group)", rf"{root}/spare/\1")
        servers.append(sp.Popen([BINARY, "server", "--config", config], stdout=sp.DEVNULL, stderr=sp.DEVNULL))
    atexit.register(lambda: [(it.kill(), it.wait()) for it in servers])
    time.sleep(3)
    done = sp.run(
        [BINARY, "--dir", f"{root}/spare/group", "restore", "--in-place", "--yes"],
        capture_output=True,
        text=True,
        timeout=60,
    )
    print("the rehearsal:", done.returncode, (done.stdout + done.stderr)[:70])
    time.sleep(30)
    sys.exit()

group = new_group()
van, leaver, _ = one_van_a_part(group)
lake = lake_of(group, "1day")
early = send(group, van, secrets(20))
send(group, leaver, secrets(5))
take_cold_copy(group)
late = send(group, van, secrets(20))
lake_of(group)
await_archiving(group, early + late)
lake_of(group, "1day")
group.must("erase", leaver, "--yes")
time.sleep(5)
assert query(group, van) == early + late

if "control" not in sys.argv:
    sp.run(["unshare", "-rn", sys.executable, os.path.abspath(__file__), "spare", group.root], check=True)

group.kill(1), group.start(1), time.sleep(12)  # So that nothing is answered from a cache.
answer = query(group, van)
anywhere = files_with(late, lake, *(f"{group.data(it)}/shards" for it in group.servers))
print("query of the running group:", told(answer), "\nstatus:", advice(group)[:1500])
verdict(
    answer != early + late,
    f"the running group gives: {told(answer)[:50]}; its van's 20 later reports are in {len(anywhere)} objects or pieces",
)
