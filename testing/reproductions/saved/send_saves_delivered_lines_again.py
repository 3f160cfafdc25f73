"""A keyed `send` of 100 lines fails, but the group gets them all, since `receive` delivers them.
The outbox then loses its last page of 4 KiB, as in bug 4027. The guide's loop should save none again."""

import os
import subprocess as sp
import time

from group import Group, need, verdict, wait_for

del os.environ["WRENFIELD_NEW_LINES"]
group = Group([1] * 5).found()
group.must("enroll", "van")
lines, door = [f"fix={n:02}-".ljust(150, "x") for n in range(100)], group.addresses(1)[0]


def saved():
    return group.run("query", "van").stdout.split()


def send(to, patience):
    text = "".join(f"{it}\n" for it in lines)
    return group.run("send", "van", "--to", to, "--key", "trip", "--patience", patience, input=text)


need(send(f"{group.net}.99:27100", 2).returncode, "the first run succeeded")
receiver = sp.Popen(group.command("receive", "van", "--to", door, "--every", 1))
wait_for("the lines", lambda: saved() == lines)
time.sleep(2)
receiver.terminate()
receiver.wait()
with open(f"{group.dir}/vehicles/van/credentials.outbox/reports", "r+b") as outbox:
    at = outbox.read().index(bytes(255 - it for it in b"fix=99"))
    os.pwrite(outbox.fileno(), bytes(4096), at // 4096 * 4096)

runs = [send(door, 60)]
while runs[-1].returncode and len(runs) < 4:
    runs.append(send(door, 60))
print(*(it.stderr for it in runs))
verdict(
    sorted(saved()) != lines,
    f"the repeats exit {[it.returncode for it in runs]}, and 100 lines are saved as {len(saved())} reports",
)
