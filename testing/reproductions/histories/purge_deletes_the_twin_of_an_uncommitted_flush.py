"""A leader and one follower are cut off, log a flush that is never committed, and go down. The other three save more reports,
give that flush's number to those, archive them, and are lost. After the unsafe recovery, a purge of one van must keep
the other van's reports, of which the store has the last copy.

With `control` the two log no flush."""

import sys
import time

from erasure_rig import files_with, must_erase_now, objects_in, query, secrets, send, told, until
from group import verdict
from history_rig import enroll
from https import call, connect
from restore_rig import Fleet
from rig import behind_proxies

group = behind_proxies(Fleet([1] * 5)).found().with_archive("1day")
parts = {}
for n in range(7):
    parts.setdefault(enroll(group, f"van{n}"), []).append(f"van{n}")
leaver, keeper = max(parts.values(), key=len)[:2]
early, erased = send(group, keeper, secrets(3)), send(group, leaver, secrets(3))
time.sleep(2)

leader = group.status()["shards"][0]["leader"]
others = [it for it in group.servers if it != leader]
left, lost = [leader, others[0]], others[1:]
link = connect(group, leader, "admin", 2)
call(group, leader, "admin", "GET", "/v1/health", connection=link)
group.delay = lambda a, b: 0 if (a in left) == (b in left) else None
if "control" not in sys.argv:
    call(group, leader, "admin", "POST", "/v1/compact", {"id": 7}, connection=link)
time.sleep(1)
group.kill(*left)
group.delay = lambda a, b: 0
kept = send(group, keeper, secrets(20), via=lost[0])
erased += send(group, leaver, secrets(20), via=lost[0])
group.must("archive", "set", group.lake, "--after", "1s")
until(lambda: files_with(kept, group.lake) and files_with(erased[3:], group.lake), 90, "archiving")
group.await_backups()
group.kill(*lost)
group.start(*left)
time.sleep(5)
group.run("unsafe-recover", *lost, "--yes", timeout=20)  # It waits for new servers.
for site in lost:
    group.add(f"s{site}")
until(lambda: group.status().get("condition") == "healthy", 150, "health")
print(
    "the other van has", told(query(group, keeper)), "and its later ones are in", files_with(kept, group.lake)
)
print(must_erase_now(group, leaver), objects_in(group.lake))
kept_in, erased_in = files_with(kept, group.lake), files_with(erased, group.lake)
verdict(
    not kept_in or bool(erased_in),
    f"the other van's reports are in {kept_in}; the erased ones are in {erased_in}",
)
