"""`restore --in-place` tells readers to go on from the time at which the command ENDS, but it let vehicles
in earlier than that. A reader (or the Kafka sink) that does as it is told never gets the reports that were
acknowledged in between, and sees no error.

Vehicles are waiting with their reports, as they are after a disaster. Nothing fails meanwhile. Three
vehicles were erased before the copy was taken, which makes the command go on for some seconds after it has
opened the group. Control: the same feed, from when the command began, has every report."""

import atexit
import base64
import json
import os
import re
import shutil
import subprocess as sp
import time
from concurrent.futures import ThreadPoolExecutor

from group import verdict
from rig import Rig

group, vans, everyone = Rig([2, 2, 2]).found(), [f"van{n}" for n in range(12)], range(1, 7)
os.mkdir(f"{group.root}/lake")
group.must("archive", "set", f"{group.root}/lake", "--after", "5s")
for n, van in enumerate(vans):
    group.must("enroll", van, "--home", f"s{n % 3 + 1}")
    assert group.send(van, ["before"], 1)
for van in vans[:3]:
    group.must("erase", van, "--yes")
time.sleep(6)
group.power_off(*everyone)
for server in everyone:  # the cold copy, and going back to it
    sp.run(["cp", "-a", group.data(server), f"{group.root}/copy"], check=True)
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy", group.data(server))
group.start(*everyone)
time.sleep(5)

senders = [
    sp.Popen(
        group.command("send", van, "--to", group.addresses(1)[0], "--patience", 100),
        stdin=sp.PIPE,
        stdout=sp.DEVNULL,
        stderr=sp.DEVNULL,
        text=True,
    )
    for van in vans
]
atexit.register(lambda: [sender.kill() for sender in senders])
began = time.time()
with ThreadPoolExecutor() as pool:
    restoring, lines = pool.submit(group.must, "restore", "--in-place", "--yes"), 0
    while not restoring.done():
        lines += 1
        for sender in senders:
            print(f"after {lines}", file=sender.stdin, flush=True)
        time.sleep(0.1)
said = restoring.result()
print(f"`restore` took {time.time() - began:.1f} s, and said:", said)
for sender in senders:
    sender.stdin.close()
    sender.wait()


def new_reports(since, *flags):
    return sum(
        base64.b64decode(json.loads(line)["payload"]).startswith(b"after")
        for line in group.must("feed", "--since", since, *flags).splitlines()
    )


# The command began within the span that is lost.
saved = new_reports(int(began * 1000), "--skip-lost")
given = new_reports(re.search(r"--since ([^`\s]+)", said)[1])
assert saved >= lines * len(vans), "the control failed"
verdict(
    given < saved,
    f"{saved} reports were saved after the restore, and a reader that went on from the time that it printed got {given}",
)
