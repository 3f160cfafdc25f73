"""A workshop runs `enroll van --replace` while its `vehicles/` links to a disk that is not mounted. Some key must
still work, or a repeat must finish the job within the day's limit. --control has no such link."""

import sys
from pathlib import Path

from group import Group, need, verdict

group = Group([1] * 5).found()
group.must("enroll", "van")
need(group.send("van", ["a"], via=1, patience=60), "no ack came")
key, own, bench = f"{group.root}/leeds", group.dir, f"{group.root}/bench"
group.must("credential", "issue", "workshop", "leeds", "--replacements-a-day", 1, "--out", key)
Path(bench).mkdir()
obstacle, group.dir = Path(bench, "vehicles"), bench
if "--control" not in sys.argv:
    obstacle.symlink_to(f"{group.root}/unmounted/vehicles")

access = ["--credentials", key, "--api", group.addresses(1)[2]]
print(first := group.run("enroll", "van", "--replace", *access, input=""))
if first.returncode:
    obstacle.unlink()
    print(group.run("enroll", "van", "--replace", "--yes", *access))

works = {}
for which, group.dir in ("new", bench), ("old", own):
    works[which] = group.send("van", ["b"], via=1, patience=10)
verdict(not any(works.values()), f"the keys that work: {works}")
