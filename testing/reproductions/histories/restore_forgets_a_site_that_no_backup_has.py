"""A site is added after the last backups that survive, so none knows of it, though the authority's folder does. A van is
enrolled there. Every disk is lost, and the group is restored from the archive, with that folder. The site's shard must
begin empty, `restore` must say so, and its prefix must go to no other site."""

from group import verdict
from restore_rig import Fleet, Restored, wait_for


def add_site(group, name):
    group.count += 1
    addresses = ",".join(group.addresses(group.count))
    group.must("add", "--site", name, "--location", f"{name[1]},0", "--listen", addresses)
    group.tune(group.count), group.start(group.count)
    wait_for("the site's shard", lambda: not group.run("add", "--resume", group.count).returncode)


old = Fleet([1] * 5).found().with_archive()
old.await_backups()
old.must("archive", "pause")
at_the_pause = old.backups()
add_site(old, "s6")
session = old.enroll("van", "s6")
assert old.report("van", ["a"], patience=60)
old.lose_every_disk()
old.remove_traces(old.lake, at_the_pause)
assert 5 not in old.backups()

new = Restored(old, sites=(1,) * 6)
print(new.said.stderr)
is_told = "NO backup of shards 5." in new.said.stderr
new.found()
is_served = new.report("van", ["b"], home=old, patience=60)
add_site(new, "s9")
other = new.enroll("cab", "s9")
verdict(
    not (is_told and is_served) or other[:4] == session[:4],
    f"it named the shard: {is_told}; the van ({session}) is served: {is_served}; a van of a new site is {other}",
)
