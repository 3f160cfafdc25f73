"""data.md: "A cursor whose next reports have expired is refused ... Nothing is skipped in silence."
Without --follow, `feed --cursors` asks nothing of a shard that has no reports yet, so its cursor stays at
"the oldest kept". The next run is not told of what has expired in between. The control is a second reader,
whose first run came after the shard's first report."""

import json
import time

from group import Group, is_refused, verdict

group = Group([1] * 5).found()
group.must("enroll", "van", "--home", "s1")


def feed(name):
    done = group.run("feed", "--cursors", f"{group.root}/{name}", "--exec", "cat")
    seqs = [json.loads(line)["seq"] for line in done.stdout.splitlines()]
    print(f"{name}: exit {done.returncode}, seqs {seqs} {done.stderr.strip()}")
    is_refused(done, "expired unread")
    return done.returncode, seqs


feed("reader")
assert group.send("van", range(1), via=1)
feed("control")
assert group.send("van", range(1, 10), via=1)
group.must("retain", "5s", "--yes")
for _ in range(200):
    if not group.run("query", "van").stdout:
        break
    time.sleep(0.5)
group.must("retain", "forever")
assert group.send("van", range(10, 13), via=1)
assert feed("control")[0], "the control failed"
status, seqs = feed("reader")
verdict(
    status == 0 and seqs != list(range(13)),
    f"the reader exited with {status}, and had been given only {seqs} of 13 reports",
)
