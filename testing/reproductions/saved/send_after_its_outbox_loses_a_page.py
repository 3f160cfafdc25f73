"""A `send --key` out of coverage leaves 100 lines in the outbox, and the disk then loses a page of 4 KiB. That is the
`last`, which leaves no trace, or else one in the middle, and `receive` delivers the rest. The first repeat must fail and
give the count. The guide's loop must then end with each line saved once."""

import os
import subprocess as sp
import sys

from group import Group, need, verdict, wait_for

PAGE, IS_LAST = 4096, "last" in sys.argv
del os.environ["WRENFIELD_NEW_LINES"]
group = Group([1] * 5).found()
group.must("enroll", "van")
lines, door = [f"fix={n:02}-".ljust(150, "x") for n in range(100)], group.addresses(1)[0]


def send(to, patience):
    text = "".join(f"{it}\n" for it in lines)
    return group.run("send", "van", "--to", to, "--key", "trip", "--patience", patience, input=text)


need("the 100 lines that this one took" in send(f"{group.net}.99:27100", 2).stderr, "the first run")
with open(f"{group.dir}/vehicles/van/credentials.outbox/reports", "r+b") as outbox:
    # Its bits are stored inverted.
    at = outbox.read().index(bytes(255 - it for it in (b"fix=99" if IS_LAST else b"fix=40")))
    os.pwrite(outbox.fileno(), bytes(PAGE), at // PAGE * PAGE)
if not IS_LAST:
    receiver = sp.Popen(group.command("receive", "van", "--to", door, "--every", 1))
    wait_for("the rest", lambda: lines[-1] in group.must("query", "van"))
    receiver.terminate()
    receiver.wait()

runs = [send(door, 90)]
while runs[-1].returncode and len(runs) < 4:
    runs.append(send(door, 90))
print(*(it.stderr for it in runs))
saved = group.must("query", "van").split()
verdict(
    "the outbox lost" not in runs[0].stderr
    or not runs[0].returncode
    or runs[-1].returncode
    or sorted(saved) != lines,
    f"the repeats exit {[it.returncode for it in runs]}, and {len(set(saved))} lines are saved, as {len(saved)} reports",
)
