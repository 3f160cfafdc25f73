"""Ten minutes after any shard has left a server, it deletes its *.damaged log files, even though nobody
has ever been erased, and its shard is stopped for want of what is in them. This takes 11 minutes.

Three servers acknowledge some reports. Two lose their disks, and 256 bytes just before those reports are
spoilt in the third's log, which it sets aside."""

import glob
import os
import shutil
import time

from erasure_rig import add_server, advice, files_with, secrets, send, until
from group import verdict
from history_rig import new_group

group = new_group()
for site in range(1, 6):
    group.must("enroll", f"van{site}", "--home", f"s{site}")
    send(group, f"van{site}", secrets(1))
group.must("compact")
add_server(group, "s5")
until(lambda: os.path.exists(f"{group.data(5)}/wipe-due"), 90, "a shard to leave server 5")
time.sleep(15), group.await_health()
shard = min(map(int, os.listdir(f"{group.data(5)}/shards")))

group.kill(3, 4)
sent = send(group, f"van{shard + 1}", secrets(20))
group.kill(1, 2, 5)
log = max(glob.glob(f"{group.data(5)}/log/*.raftlog"))
with open(log, "r+b") as file:
    os.pwrite(file.fileno(), b"\xff" * 256, file.read().index(sent[0][:32]) - 256)
for server in (1, 2):
    shutil.rmtree(group.data(server))
group.start(1, 2, 3, 4, 5)
time.sleep(10)

copies = lambda: files_with(sent, *map(group.data, group.servers))
print("the reports are in:", copies(), "\nstatus:", advice(group)[:600], flush=True)
assert any(name.endswith(".damaged") for name in copies())
for _ in range(64):
    time.sleep(10)
verdict(
    not copies(),
    f"11 minutes later, with no command given, the 20 acknowledged reports are in: {copies() or 'no file'}",
)
