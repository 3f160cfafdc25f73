"""`send` exits 1 while its server is down, or with `killed` is killed there amid a long input. The user repeats it. That
must be refused, and `--resume` must then save each line once."""

import os
import subprocess as sp
import sys

from group import Group, is_refused, need, verdict

del os.environ["WRENFIELD_NEW_LINES"]
group = Group([2, 2, 1]).found()
group.must("enroll", "van")
group.kill(1)
lines = [f"{it % 7:0100}" for it in range(45_000)] if "killed" in sys.argv else ["a", "b"]
text = "".join(f"{it}\n" for it in lines)
if "killed" in sys.argv:
    command = group.command("send", "van", "--to", group.addresses(1)[0], "--patience", 600)
    first = sp.Popen(command, stdin=sp.PIPE, text=True)
    # It reads at most 20,000 lines ahead of the outbox, and the pipe has room for fewer than 1,000.
    first.stdin.write(text[: 101 * 25_000])
    first.stdin.flush()
    first.kill()
    first.wait()
else:
    need(not group.send("van", lines, via=1, patience=2), "a dead server acknowledged")
group.start(1)
group.await_health()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
again = "send", "van", "--to", group.addresses(2)[0], "--patience", 120
if is_refused(group.run(*again, input=text, timeout=600), "--resume"):
    group.must(*again, "--resume", input=text, timeout=600)
saved = group.must("query", "van").split()
verdict(saved != lines, f"{len(lines)} lines were sent, and the group has {len(saved)}")
