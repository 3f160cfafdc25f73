"""Bug 1647. The clocks are ten minutes fast at shard 0's last backup, and are then put right. A van reports, and another shard's
backup lists the step. Every disk is lost. Reads of the lost reports' dates must be refused."""

import shutil
import time

from erasure_rig import until
from group import copy_live_store, is_refused, need, verdict
from readers_rig import get
from sources_rig import Group, say

group = Group([1] * 5, shim=True).found()


def step(to):
    def has_it(server):
        before, date = time.time(), (get(group, "status", server)[1]["date"] or 0) / 1000 - to
        return before - 2 < date < time.time() + 2

    group.dial("clock", to, *range(1, 6))
    until(lambda: all(map(has_it, group.servers)), 120, "the step")


def back_up(site):
    group.enroll(f"of-{site}", site)
    group.must("revoke", f"of-{site}")


group.with_archive("1day").enroll("van")
step(600)
back_up("s1")
earlier = copy_live_store(group.lake, f"{group.root}/earlier")
step(0)
since = int((time.time() - 3) * 1000)
need(group.report("van", ["a1", "a2"], patience=120), "no ack")
span = "--since", since, "--until", (end := int((time.time() + 3) * 1000))
need(group.query("van", *span) == (["a1", "a2"], 0), "the reports have other dates")
back_up("s2")
group.lose_every_disk()
shutil.rmtree(f"{group.lake}/{(folder := f'group-{group.id}/backups/0')}")
shutil.copytree(f"{earlier}/{folder}", f"{group.lake}/{folder}")
time.sleep(max(0, end / 1000 - time.time()))
group.must_restore("--trust-clock", disks=[])
reads = ("query", "van", *span), ("export", f"{group.root}/out", "--shards", 0, *span)
short = [it[0] for it in reads if not is_refused(say(group, *it), "abandoned")]
verdict(short, f"for the lost reports' dates, these exit 0 with nothing: {short}")
