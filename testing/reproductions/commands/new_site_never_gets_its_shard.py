"""With the root key offline, a provisioner adds three servers and an admin retires three old ones. Then a
site is added, and `add --resume` is run beside the root key.

Every server is running, but it fails each time for want of two thirds of them, since it counts the removed
ones. With `--control` they are removed beside the root key."""

import subprocess as sp
import sys

from group import BINARY, verdict
from rig import Rig

group = Rig([1] * 5).found()
group.must("credential", "issue", "provisioner", "ops")
elsewhere = f"{group.root}/ops"
group.config = lambda server: f"{group.dir if server <= 5 else elsewhere}/servers/{server}/server.toml"


def away(*args):
    reach = ["--credentials", f"{group.dir}/admin", "--api", group.addresses(5)[2]]
    sp.run([BINARY, "--dir", elsewhere, *map(str, args), *reach], capture_output=True, timeout=90, check=True)


for server, site in (6, ["s1"]), (7, ["s2"]), (8, ["s3"]), (9, ["nyc", "--location", "90,0"]):
    away(
        "add",
        "--site",
        *site,
        "--listen",
        ",".join(group.addresses(server)),
        "--provisioner",
        f"{group.dir}/credentials/ops.provisioner",
    )
    group.tune(server)
    group.start(server)
group.await_health()
for old in 1, 2, 3:
    (group.must if "--control" in sys.argv else away)("remove", old)
    group.kill(old)
group.await_health()

tries = [group.run("add", "--resume", 9) for _ in range(2)]
print(*(it.stdout + it.stderr for it in tries))
group.show("afterwards")
verdict(
    tries[-1].returncode != 0, f"all 6 servers are running, and `add --resume` exited {tries[-1].returncode}"
)
