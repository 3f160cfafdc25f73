"""`send` takes three lines while the group is out of reach, and two bytes of one are damaged in its outbox
before it is back. `send` warns, but then prints "3 reports saved and acknowledged" and exits 0. The group
has two."""

import os
import signal
import subprocess as sp
import time

from group import Group, verdict

group = Group([2, 2, 1]).found()
group.must("enroll", "van")
lines, door = ["first report", "second report", "third report"], group.servers[1]
door.send_signal(signal.SIGSTOP)
send = sp.Popen(
    group.command("send", "van", "--to", group.addresses(1)[0], "--patience", 60),
    stdin=sp.PIPE,
    stderr=sp.PIPE,
    text=True,
)
send.stdin.write("".join(f"{line}\n" for line in lines))
send.stdin.close()
outbox, stored = (
    f"{group.dir}/vehicles/van/credentials.outbox/reports",
    bytes(byte ^ 0xFF for byte in lines[0].encode()),
)
while not os.path.exists(outbox) or (at := open(outbox, "rb").read().find(stored)) < 0:
    time.sleep(0.1)
time.sleep(1)
with open(outbox, "r+b") as file:
    os.pwrite(file.fileno(), b"\0\0", at)
door.send_signal(signal.SIGCONT)
said, code = send.stderr.read(), send.wait()
saved = group.must("query", "van").splitlines()
print(said, "the group has: ", saved, sep="")
verdict(
    saved != lines and (code == 0 or "the outbox lost" not in said),
    f"`send` exits {code}, and {len(saved)} of its {len(lines)} lines are saved",
)
