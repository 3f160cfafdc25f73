"""Two of a shard's servers are down while a van's 20 reports are archived. The other three are lost, so after the unsafe
recovery the van counts none, and the store has the only copies. With no --yes and no terminal, `erase --now` must change
nothing. With --yes it must take them out of the store."""

import time

from erasure_rig import files_with, must_erase_now, query, secrets, send, told, until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
group.enroll("old")
send(group, "old", secrets(3))
group.enroll("van")
group.await_archived()
left, lost = [4, 5], [1, 2, 3]
group.kill(*left)
sent = send(group, "van", secrets(20))
until(lambda: files_with(sent, group.lake), 120, "archiving")
group.await_backups()
group.kill(*lost)
group.start(*left)
time.sleep(5)
group.run("unsafe-recover", *lost, "--yes", timeout=20)  # It waits for new servers.
for site in lost:
    group.add(f"s{site}")
until(lambda: group.status().get("condition") == "healthy", 150, "health")
before = files_with(sent, group.lake)
print("query:", told(query(group, "van")), "; the store:", before)
done = group.run("erase", "van", "--now")
print("erase:", done.returncode, done.stdout, done.stderr)
unasked = files_with(sent, group.lake)
print(must_erase_now(group, "van"))
agreed = files_with(sent, group.lake)
verdict(
    bool(done.returncode != 1 or unasked != before or agreed),
    f"with no --yes, it exits {done.returncode} and the copies go from {before} to {unasked}; with it, to {agreed}",
)
