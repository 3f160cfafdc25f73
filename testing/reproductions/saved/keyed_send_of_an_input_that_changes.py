"""`growing`: a logger writes through a buffer, so its file ends amid a line when `send --key` first runs. That run must
not exit 0, and its repeats must save each whole line once.
`killed`: `send --key` gets SIGKILL after 200 lines from a pipe. An input with five more after the 100th must be refused."""

import os
import subprocess as sp
import sys

from group import Group, is_refused, verdict, wait_for

del os.environ["WRENFIELD_NEW_LINES"]
group = Group([1] * 5).found()
group.must("enroll", "van")
send = "send", "van", "--to", group.addresses(1)[0], "--key", "trip", "--patience", 90
lines = [f"fix={n:03},lat=51.{n:05},speed=120" for n in range(200)]
whole = "".join(f"{it}\n" for it in lines)

if "growing" in sys.argv:
    runs = [group.run(*send, input=whole[:4000]), group.run(*send, input=whole[:-1])]
    runs += [group.run(*send, "--complete", input=whole[:-1]), group.run(*send, input=whole[:-1])]
    exits, saved = [it.returncode for it in runs], group.must("query", "van").split()
    verdict(
        exits != [1, 1, 0, 0] or "--complete" not in runs[0].stderr or saved != lines,
        f"the runs exit {exits}, and {len(set(saved) & set(lines))} lines are saved, as {len(saved)} reports",
    )

first = sp.Popen(group.command(*send), stdin=sp.PIPE, text=True)
for end in 50, 200:
    print(*lines[group.await_count("van", 1) : end], sep="\n", file=first.stdin, flush=True)
    wait_for("the first run's lines", lambda end=end: group.await_count("van", 1) == end)
first.kill()
first.wait()
other = whole.replace("fix=100", "late\n" * 5 + "fix=100")
refuses = is_refused(group.run(*send, input=other), "this input is not that of the run")
repeat, saved = group.run(*send, input=f"{whole}more\n"), group.must("query", "van").split()
verdict(
    not refuses or repeat.returncode or saved != [*lines, "more"],
    f"the other input is refused: {refuses}; the repeat exits {repeat.returncode}, with {len(saved)} reports saved",
)
