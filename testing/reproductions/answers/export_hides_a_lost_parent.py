"""data.md: "reports that an unsafe recovery took from a shard after it had split" stop `feed` and `export`
with an error. They do so only for a reader that has no --since, and only once the child has a report of
its own. Otherwise both exit with 0 and leave those reports out. The controls are a query, and a plain
export after the child has taken a report: both are refused.

With `listing` it asks instead whether `unsafe-recover` and `status` name that loss."""

import sys
import time

from group import is_refused, verdict
from rig import Rig

# With one server a site, no replica moves by itself. Servers 6 to 8 are there for the children.
group = Rig([1] * 8).found()
group.must("enroll", "van", "--home", "s1")
lost, kept = [1, 2, 3], [4, 5]
assert group.send("van", range(10), via=lost[0])
group.await_caught_up()
group.power_off(*kept)
since = int(time.time() * 1000)
assert group.send("van", range(10, 20), via=lost[0])
time.sleep(5)  # For 4 s, a silent server counts as present, and could be given a child.
assert any(group.run("split", 0).returncode == 0 for _ in range(2))
group.power_off(*lost)
group.start(*kept)
group.await_answers(*kept)
print(said := group.must("unsafe-recover", *lost, "--yes"), end="")
assert "abandoned" in group.run("query", "van").stderr, "the control failed"
if "listing" in sys.argv:
    gaps = [gap for it in group.status()["shards"] if it["id"]["shard"] == 0 for gap in it["history"]["lost"]]
    is_shown = all("shard 0: the reports of" in it for it in (said, group.run("status").stdout))
    verdict(
        not (is_shown and gaps), f"`status --json` lists {gaps} as lost; both commands say so: {is_shown}"
    )


def export(*flags):
    done = group.run("export", f"{group.root}/out.parquet", "--shards", 0, *flags)
    print("export", *flags, f"exited with {done.returncode}:", (done.stdout + done.stderr).strip())
    return not is_refused(done, "abandoned (sessions 0000")


while_idle = export()
assert group.send("van", [20], via=kept[0]) and not export(), "the control failed"
with_since = export("--since", since)
verdict(
    while_idle or with_since,
    f"10 reports were lost, and export succeeded: while the child was idle, {while_idle}; with --since, {with_since}",
)
