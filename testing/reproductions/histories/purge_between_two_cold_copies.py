"""Two cold copies of one history. The group goes back to the earlier, purges one van, and then goes back to
the later. That must give every report that it had and that nobody has erased, and none of the van's.

local: the earlier copy has the reports on its disks, and keeps them there. The later lists their object.
compacted: likewise, but the earlier copy compacts them with newer ones, and archives that.
emptied: the purge takes every report of an object that only the later copy lists."""

import glob
import json
import subprocess as sp
import sys
import time

from erasure_rig import files_with, query, secrets, send, told, until
from group import verdict
from history_rig import enroll
from previous_release import restore_without_backups, restores_in_place
from restore_rig import Fleet

restores_in_place()

mode = sys.argv[1]
group = Fleet([1] * 5).found().with_archive("1day")
part = enroll(group, "van")
other = next(name for name in (f"other{n}" for n in range(99)) if enroll(group, name) == part)
van, servers = json.loads(group.must("vehicle", "van", "--json"))["session"], range(1, 6)


def copy(name):
    group.stop()
    for server in servers:
        sp.run(["cp", "-a", group.data(server), f"{group.root}/{name}{server}"], check=True)
    group.start(*servers)
    group.await_health()


def go_back(name):
    group.lose_every_disk()
    for server in servers:
        sp.run(["cp", "-a", f"{group.root}/{name}{server}", group.data(server)], check=True)
    group.start(*servers)
    time.sleep(3)
    group.must("restore", "--in-place", "--yes")


erased = send(group, "van", secrets(5))
kept = send(group, other, secrets(20))
group.must("compact")
if mode == "emptied":
    group.with_archive().await_archived()
copy("earlier")
if mode == "emptied":
    erased += send(group, "van", secrets(5))
sent_by = time.strftime("%FT%T", time.gmtime())
group.with_archive().await_archived()
copy("later")

go_back("earlier")
if mode == "compacted":
    send(group, other, secrets(1))
    group.must("compact")
    group.with_archive().await_archived()
group.must("erase", "van", "--now", "--yes")
if left := files_with(erased, group.lake):
    verdict(True, f"the purge left erased reports in {left}")
restore_without_backups(group, glob.glob(f"{group.root}/later*"))

read_feed = lambda: group.run("feed", "--skip-lost")
until(lambda: query(group, other) == kept and read_feed().returncode == 0, 60)
answer, feed = query(group, other), read_feed()
# The backups alone knew of the erasure, so the van's reports may be called lost. So may all that came after the copy.
skipped = [
    it
    for it in feed.stderr.splitlines()
    if it.startswith("shard 0: skipping")
    and f"sessions {van} to {van} " not in it
    and it.partition(" received from ")[2] < sent_by
]
if answer != kept or feed.returncode or len(feed.stdout.splitlines()) != len(kept) or skipped:
    group.show("after the second restore")
    verdict(
        True, f"of {len(kept)} that nobody erased, a query gives: {told(answer)}; the feed: {feed.stderr}"
    )
group.must("erase", "van", "--now", "--yes")
left = files_with(erased, group.lake)
verdict(bool(left), f"every other report is there, and the store has erased ones in: {left}")
