"""data.md: "Nothing is skipped in silence." Between two runs of `feed --cursors` a site is added, and its
shard saves reports that then expire. The second run has no cursor for that shard. Is it told? And does
an export of all that is kept say that some reports have expired?"""

import json
import time

from group import Group, is_refused, verdict

group = Group([2, 2, 2]).found()


def feed():
    done = group.run("feed", "--cursors", f"{group.root}/cursors", "--exec", "cat")
    print(done.stderr.strip())
    is_refused(done, "expired unread")
    return done.returncode, [json.loads(line)["seq"] for line in done.stdout.splitlines()]


assert feed() == (0, [])
group.must("add", "--site", "s4", "--location", "4,0", "--listen", ",".join(group.addresses(7)))
group.tune(7)
group.start(7)
group.must("add", "--resume", 7)
group.must("enroll", "van", "--home", "s4")
assert group.send("van", range(10), via=1)
group.must("retain", "5s", "--yes")
while (done := group.run("query", "van")).returncode or done.stdout:
    time.sleep(0.5)
group.must("retain", "forever")
assert group.send("van", range(10, 13), via=1)
status, seqs = feed()
export_says = "expired" in group.run("export", f"{group.root}/all.parquet").stderr
verdict(
    status == 0 or not export_says,
    f"the reader exited with {status}, and had been given {seqs} of 13 reports; export says so: {export_says}",
)
