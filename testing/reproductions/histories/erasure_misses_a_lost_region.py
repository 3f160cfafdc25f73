"""A second region, with its own store, is added after a cold copy, and a van's 10 reports are archived there. The group
goes back to the copy. The van is erased while its site is lost. The region is then added again and its store is set again,
as the restore advised. The reports must leave that store. If `erase` refused, it is repeated then, as it advised."""

import glob
import os

from erasure_rig import files_with, secrets, send, until
from group import verdict
from previous_release import restores_in_place
from stores_rig import Fleet

restores_in_place()

group = Fleet(regions=["eu"] * 5).found()
eu, us = f"{group.root}/eu", f"{group.root}/us"
os.makedirs(eu), os.makedirs(us)
group.must("archive", "set", eu, "--region", "eu", "--after", "1s")
group.take_cold_copy()
added = range(6, 11)
for server, site in zip(added, (6, 6, 7, 7, 8)):
    group.count += 1
    listen = ",".join(group.addresses(server))
    group.must("add", "--site", f"s{site}", "--location", f"{site},0", "--region", "us", "--listen", listen)
    group.tune(server), group.start(server)


def finish_the_region():
    until(lambda: group.run("add", "--resume", 10).returncode == 0, 90, "the region's shards")
    group.must("archive", "set", us, "--region", "us")
    group.await_health()


def erase():
    done = group.run("erase", "van", "--yes", "--now", timeout=200)
    print("erase:", done.returncode, done.stdout, done.stderr, flush=True)
    return done.returncode == 0


finish_the_region()
group.enroll("van", "s6")
sent = send(group, "van", secrets(10))
count = lambda: sum(bool(files_with([it], us)) for it in sent)
until(lambda: count() == 10, 120, "the reports to be archived")
until(lambda: glob.glob(f"{us}/group-*/backups/*/*"), 60, "a backup in the region's store")
group.return_to_cold_copy()
print(group.must("restore", "--in-place", "--yes", "--from", eu, "--from", us), flush=True)
group.await_health()
is_erased = erase()
for server in added:
    group.start(server)
    group.run("add", "--resume", server)
finish_the_region()
assert group.report("van", ["again"])
assert is_erased or erase()
until(lambda: not count(), 90)
status = group.show("at the end")
verdict(
    count() > 0,
    f"the region's store has {count()} of the erased van's 10 reports, and the group is {status['condition']}",
)
