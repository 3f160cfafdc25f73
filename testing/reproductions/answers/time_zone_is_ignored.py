"""A time with a fraction of a second and an eastern offset, as Python's isoformat() and `date
--rfc-3339=ns` write it, is taken for UTC by --since and --until. The control is the same moment written in
UTC. Refusing the offset would do, as happens without the fraction."""

import re
from datetime import datetime, timedelta, timezone

from group import Group, verdict

group = Group([1] * 5).found()
group.must("enroll", "van", "--home", "s1")
before = datetime.now(timezone.utc).replace(microsecond=250000) - timedelta(minutes=1)
assert group.send("van", range(100), via=1)

short = []
for when in before.isoformat(), before.astimezone(timezone(timedelta(hours=2))).isoformat():
    for command in ["query", "van"], ["feed"], ["export", f"{group.root}/out.parquet"]:
        done = group.run(*command, "--since", when)
        count = (
            int(re.search(r"\d+", done.stdout or "0")[0])
            if command[0] == "export"
            else len(done.stdout.splitlines())
        )
        print(f"{command[0]} --since {when}: exit {done.returncode}, {count} reports {done.stderr.strip()}")
        assert count == 100 or not when.endswith("+00:00"), "the control failed"
        short += [command[0]] * (done.returncode != 0 or count != 100)
verdict(short, f"commands that failed, or gave a short answer: {short}")
