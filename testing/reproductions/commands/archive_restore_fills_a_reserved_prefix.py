"""Two sites are lost in a `restore --in-place`, and only the later one is added again. The group is then
restored from the archive. The earlier site's prefix got an empty root in some other site, which let in a
vehicle that had been revoked. It must wait for its own site, and then have its revocations."""

import re

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, Restored, wait_for

restores_in_place()


def give_a_shard(group, server):
    wait_for("a shard", lambda: group.run("add", "--resume", server).returncode == 0)


old = Fleet([1] * 5).found().with_archive()
old.take_cold_copy()
for server in 6, 7:
    old.count = server
    listen = ",".join(old.addresses(server))
    old.must("add", "--site", f"s{server}", "--location", f"{server},0", "--listen", listen)
    old.tune(server)
    old.start(server)
    give_a_shard(old, server)
for name in "cab", "stolen":
    old.enroll(name, "s6")
old.enroll("van", "s7")
old.return_to_cold_copy()
open(f"{old.root}/revoked", "w").write("stolen")
old.must("restore", "--in-place", "--yes", "--revoked", f"{old.root}/revoked")
old.start(7)
give_a_shard(old, 7)
assert old.report("van", ["a"], patience=90)
old.await_archived()
old.power_off(*old.servers)

new = Restored(old, sites=[1] * 7).found()
assert new.report("van", ["b"], home=old, patience=90)
assert new.query("van")[0][0] == "a"
if new.report("stolen", ["x"], home=old, patience=5):
    verdict(True, "a revoked vehicle's report was saved")

said = new.must("add", "--resume", new.first + 5)
assert re.search(r"site s6 has a shard of its own, 5\b", said), said
assert new.report("cab", ["a"], home=old, patience=90)
new.must("recover")
assert new.report("van", ["c"], home=old, patience=90)
verdict(new.report("stolen", ["x"], home=old, patience=5), "the prefix went back to its own site")
