"""One van has 32 results. Another in its shard then does 33 commands, so one of those is forgotten. A new reader is handed
the first van's results, and its sink fails. That van does 10 more. The reader must then get all 32, or fail."""

import json
from base64 import b64decode
from pathlib import Path

from group import need, verdict
from sources_rig import Group

group = Group([1] * 5).found()
first, fed = Path(group.root, "first"), Path(group.root, "fed")
feed = "command", "feed", "--cursors", f"{group.root}/cursors", "--exec"


def do(van, count, payload):
    for number in range(1, count + 1):
        group.must("command", "send", van, "--payload", payload)
        if number % 10 == 0 or number == count:
            group.must("receive", van, "--to", group.addresses(1)[0], "--exec", "cat", "--patience", 60)


def old_results_in(file):
    return sum(b64decode(json.loads(it).get("result", "")) == b"old" for it in file.read_text().splitlines())


group.must("credential", "issue", "sender", "dispatch")
group.enroll("quiet")
group.enroll("busy")
do("quiet", 32, "old")
do("busy", 33, "other")
need(group.run(*feed, f"cat > {first}; false").returncode and old_results_in(first) == 32, "the first batch")
do("quiet", 10, "new")
fed.touch()
code = group.run(*feed, f"cat >> {fed}").returncode
verdict(
    not code and old_results_in(fed) < 32, f"the feed exited {code}, with {old_results_in(fed)} of the 32"
)
