"""Every disk goes back to a copy, so the servers serve nobody, and two vans keep sending a backlog. The group is restored
from those disks. The same two processes must then deliver every report once. One van has had reports acknowledged that are lost.

snapshots: only the store shows that the disks went back.
away: likewise, and the store is away while the vans wait."""

import glob
import shutil
import subprocess as sp
import sys
import time

from group import need, noise, verdict, wait_for
from sources_rig import Group, mount, unmount

group, sent = Group([1] * 5).found().with_archive("1day"), {}
for van in "parked", "driven":
    group.enroll(van)
    sent[van] = noise(5, 100)
    need(group.report(van, sent[van], patience=120), "no ack")
# A restore refuses to guess the revocations of a shard that has no backup yet.
shards = [it["id"]["shard"] for it in group.status()["shards"]]
wait_for("each shard's first backup", lambda: all(map(group.backups().get, shards)))
group.take_cold_copy(snapshot=len(sys.argv) > 1)
need(group.report("driven", ["lost"], patience=120), "no ack")
if "away" in sys.argv:
    unmount(group.lake)
group.return_to_cold_copy()
# The rig moves the group's folder at a restore.
outboxes = shutil.copytree(f"{group.dir}/vehicles", f"{group.root}/vans")
trackers = {van: glob.glob(f"{outboxes}/{van}/*.json")[0] for van in sent}
for van, lines in sent.items():
    lines += (backlog := noise(200, 100))
    command = group.command(
        "send", "--credentials", trackers[van], "--to", group.addresses(1)[0], "--patience", 900
    )
    group.commands.append(sender := sp.Popen(command, stdin=sp.PIPE, text=True))
    print(*backlog, sep="\n", file=sender.stdin)
    sender.stdin.close()
time.sleep(8)
if any(it.poll() is not None for it in group.commands):
    verdict(True, "a van was not kept waiting")
if "away" in sys.argv:
    mount(group.lake)
group.must_restore()
codes = [it.wait(900) for it in group.commands]
wrong = [van for van, lines in sent.items() if group.query(van, "--skip-lost") != (lines, 0)]
verdict(wrong, f"the senders exit {codes}, and the vans whose reports are wrong are {wrong}")
