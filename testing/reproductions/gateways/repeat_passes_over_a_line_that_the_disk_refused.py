"""The outbox's file stops taking writes amid `send --key`, as on a full disk. Once that is mended, a repeat
must save each line once."""

import resource
import subprocess as sp
from pathlib import Path

from group import Group, need, verdict, wait_for

group = Group([2, 2, 1]).found()
group.must("enroll", "van")
lines = [f"{it:0500}" for it in range(400)]
text = "".join(f"{it}\n" for it in lines)
send = "send", "van", "--key", "trip", "--to", group.addresses(1)[0], "--patience", 120
# Python ignores SIGXFSZ, and so then does the child.
first = sp.Popen(group.command(*send), stdin=sp.PIPE, stderr=sp.PIPE, text=True, restore_signals=False)
outbox = Path(group.dir, "vehicles/van/credentials.outbox/reports")
wait_for("the outbox", lambda: outbox.exists() and outbox.stat().st_size > 0)
resource.prlimit(first.pid, resource.RLIMIT_FSIZE, (90_000, 90_000))
said = first.communicate(text)[1]
need(
    first.returncode == 1 and "too large" in said and "lost" not in said,
    f"the first run said {said!r}",
)

group.must(*send, input=text, timeout=600)
saved = group.must("query", "van").split()
verdict(saved != lines, f"{len(lines)} lines were sent, and the group has {len(saved)}")
