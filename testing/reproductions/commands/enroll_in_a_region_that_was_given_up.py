"""A region loses all its servers and gets five new ones in the same sites, so that all its shards are given up.
`enroll` there must refuse before it uses up the name, and work once the region has a new site."""

import os

from group import verdict
from restore_rig import wait_for
from stores_rig import Fleet

group = Fleet([1] * 13, regions=["eu"] * 8 + ["us"] * 5).found()
lost = range(9, 14)
group.power_off(*lost)
command = ["unsafe-recover", *lost, "--server", 1]


def recover():
    wait_for("all to agree", lambda: "--yes" in group.run(*command).stderr)
    group.must(*command, "--yes")


recover()
for site in lost:
    group.add(f"s{site}")
recover()
group.await_health()
factory = f"{group.root}/factory"
group.must("credential", "issue", "enroller", "factory", "--out", factory)
for options in [], ["--credentials", factory]:
    done = group.run("enroll", "van", "--home", "s9", *options)
    print(done.stdout, done.stderr)
    is_written = os.path.exists(f"{group.dir}/vehicles/van/credentials.json")
    if is_written or "a site with a new name" not in done.stderr:
        verdict(True, f"`enroll` exits {done.returncode}, and has written credentials: {is_written}")

group.count += 1
listen = ",".join(group.addresses(group.count))
group.must("add", "--site", "s14", "--location", "14,0", "--region", "us", "--listen", listen)
group.tune(group.count), group.start(group.count)
group.must("add", "--resume", group.count)
done = group.run("enroll", "van", "--home", "s9")
works = not done.returncode and group.report("van", ["a"], patience=90)
verdict(not works or "--resume" in done.stderr, f"with a new site the van works: {works}; {done.stderr}")
