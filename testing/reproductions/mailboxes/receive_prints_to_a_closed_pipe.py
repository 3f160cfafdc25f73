"""`receive` prints to a pipe that has closed. It must not exit 0 with its command unfinished."""

import os
import subprocess as sp

from group import Group, need, verdict

group = Group([1] * 5).found()
group.must("enroll", "van")
group.must("credential", "issue", "sender", "dispatch")
group.must("command", "send", "van", "--payload", "lock")
receive = "receive", "van", "--to", group.addresses(1)[0], "--patience", 90
reading, writing = os.pipe()
os.close(reading)
first = sp.run(group.command(*receive), stdout=writing, stderr=sp.PIPE, text=True)
need("lock" in group.must(*receive), "the next run did not begin with the command")
verdict(
    not first.returncode or "unfinished" not in first.stderr,
    f"`receive` exits {first.returncode}, and says {first.stderr!r}",
)
