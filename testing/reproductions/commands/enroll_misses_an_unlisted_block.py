"""Names are blocked, and `recover --unblock-names` takes them off the directory's list. The present shards still refuse
them, so `enroll` and `register` must not say that all is well."""

import os

from group import Group, is_refused, verdict

group = Group([1] * 5).found()
factory, csv, out = (f"{group.root}/{it}" for it in ("factory", "fleet.csv", "fleet.jsonl"))
group.must("credential", "issue", "enroller", "factory", "--out", factory)
for name in "ghost", "shade", "row", "offline":
    group.must("revoke", name, "--unregistered")
group.must("recover", "--unblock-names", "--yes", timeout=300)
group.await_health()
open(csv, "w").write("name\nsound\nrow\n")
group.must("enroll", "offline", "--api", f"{group.net}.200:1")
for name, command in {
    "offline": ["register"],
    "ghost": ["enroll", "ghost"],
    "shade": ["enroll", "shade", "--credentials", factory],
    "row": ["enroll", "--csv", csv, "--out", out],
}.items():
    if not is_refused(group.run(*command), f"blocked {name}"):
        verdict(True, f"{command[0]} succeeds for {name}, whose reports the group refuses")
assert not os.path.exists(out)
group.must("enroll", "ghost", "--replace")
verdict(not group.send("ghost", ["a"], via=1, patience=90), "each failed, and --replace ends the block")
