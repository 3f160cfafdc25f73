"""A provisioner adds a server, and `init --update` copies it into the authority's plan. A restore must give that server
its addresses, or be refused with advice that works. With --control the root key adds the server."""

import shutil
import sys
from pathlib import Path

from group import Group, is_refused, verdict

group = Group([2, 2, 1]).found()
if "--control" in sys.argv:
    group.add("s3")
else:
    group.must("credential", "issue", "provisioner", "ops", "--out", key := f"{group.root}/ops")
    own, group.dir = group.dir, f"{group.root}/elsewhere"
    access = ["--provisioner", key, "--credentials", f"{own}/admin", "--api", group.addresses(1)[2]]
    group.must("add", "--site", "s3", "--listen", ",".join(group.addresses(6)), *access)
    shutil.copytree(f"{group.dir}/servers/6", f"{own}/servers/6")
    group.dir, group.count = own, 6
    group.tune(6)
    group.start(6)
group.must("status", "--wait", "--timeout", "5min", timeout=400)
group.must("init", "--update")

group.found = lambda: None  # Its bootstrap would wait for that server.
if is_refused(group.restore("--revoked", "/dev/null"), "--plan"):
    plan = shutil.copy(f"{group.dir}/authority/plan.toml", f"{group.root}/filled.toml")
    for address in group.addresses(6):
        Path(plan).write_text(Path(plan).read_text().replace("0.0.0.0:0", address, 1))
    del group.found
    group.must_restore("--revoked", "/dev/null", "--plan", plan)
config = Path(group.config(6)).read_text()
print(config)
lacking = [it for it in group.addresses(6) if it not in config]
verdict(lacking, f"the restore exits 0, and that server's settings lack {lacking}")
