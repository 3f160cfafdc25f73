"""An `add` of a new site in region `us` is interrupted. A provisioner then adds a new site in region `eu`,
which gets the same number.

The next server that is added to the American site is taken into the European one without a word, and is
given European reports. With `--control` the first `add` is not interrupted."""

import glob
import os
import re
import shutil
import subprocess as sp
import sys
import time

from group import BINARY, noise, verdict
from rig import Rig

group = Rig([1] * 5)
# Group makes no regions, so the plan is written again with one.
shutil.rmtree(group.dir)
group.edit(f"{group.root}/plan.toml", r"(location = .*\n)", r'\1region = "eu"\n')
group.must("init", f"{group.root}/plan.toml")
group.found()
group.must("credential", "issue", "provisioner", "ops")
group.must("enroll", "van", "--home", "s1")


def add(host, *flags, timeout=60):
    return group.run("add", "--listen", ",".join(group.addresses(host)), *flags, timeout=timeout)


NEW_YORK = ["--site", "nyc", "--location", "-70,0", "--region", "us"]
if "--control" in sys.argv:
    add(6, *NEW_YORK)
else:
    group.kill(3, 4, 5)
    assert add(6, *NEW_YORK, timeout=5).returncode == 124, (
        "it waits for the control group, until the operator presses Ctrl-C"
    )
    group.kill(1, 2)  # So that the request does not outlive the outage.
    group.start(1, 2, 3, 4, 5)
    group.await_health()

elsewhere = f"{group.root}/ops"
done = sp.run(
    [
        BINARY,
        "--dir",
        elsewhere,
        "add",
        "--site",
        "paris",
        "--location",
        "1.5,0",
        "--region",
        "eu",
        "--listen",
        ",".join(group.addresses(20)),
        "--provisioner",
        f"{group.dir}/credentials/ops.provisioner",
        "--credentials",
        f"{group.dir}/admin",
        "--api",
        group.addresses(1)[2],
    ],
    capture_output=True,
    text=True,
    timeout=60,
)
print("the provisioner:", done.stdout, done.stderr)

done = add(21, *NEW_YORK)
print("the root:", done.stdout, done.stderr)
added = re.search(r"added server (\d+)", done.stdout)
if not added:
    verdict(False, "the second `add` to nyc was refused")
server = int(added[1])
group.tune(server)
group.start(server)
group.run("drain", 2, timeout=30)  # Any repair would do.
time.sleep(3)

listed = next(it for it in group.status()["servers"] if it["id"] == server)
print({key: listed[key] for key in ("id", "name", "site", "region", "holds")})
report = noise(1, 200)[0]
assert group.send("van", [report], 1)
time.sleep(1)
files = filter(os.path.isfile, glob.glob(f"{group.data(server)}/**", recursive=True))
has_it = any(report.encode() in open(path, "rb").read() for path in files)
verdict(
    listed["region"] != "us" or has_it,
    f"server {listed['name']}, added with `--site nyc --region us`, is in site {listed['site']} of region {listed['region']}; "
    f"a European vehicle's report is on its disk: {has_it}",
)
