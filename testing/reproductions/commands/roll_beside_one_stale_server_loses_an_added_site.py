"""`root roll` takes one server's word for which sites have been added. It turns the claim of any other added site into
a reservation, although the authority's own folder has that claim as confirmed. Nothing can confirm it again.

A site is added, and its van's 100 reports are acknowledged. Later server 6 is started on an empty disk while the other
servers are out of reach for a while, and `root roll` is run just then. All servers then come back, with their disks.

The added site's shard never acknowledges or answers again, while `status` says `healthy` and exits 0. The roll waits for
ever, and so does a repeat. `add --resume` only makes a second shard. `wrenfield recover`, which docs/emergencies.md gives for
a rekey that does not finish, exits 0 with no question, and the servers then delete the shard's reports. One disk was lost.

With --control the other servers are in reach during the roll. With --kept-disk server 6 keeps its disk, and was merely
down while the site was added.
"""

import json
import shutil
import signal
import subprocess as sp
import sys
import time

from group import noise, verdict
from https import call
from machines import Machines

g = Machines([2, 2, 2]).found()
if "--kept-disk" in sys.argv:
    g.stop(6)
g.count += 1
g.do("add", "--site", "s4", "--location", "4,0", "--listen", ",".join(g.addresses(7)))
g.tune(7)
g.start(7)
g.do("add", "--resume", 7, most=0)
g.do("enroll", "van", "--home", "s4")
if not g.send("van", noise(100), via=1) or g.await_count("van", 1) != 100:
    sys.exit("set-up failed: send")
if "--kept-disk" not in sys.argv:
    g.do("safe-to", "wipe", 6, "--wait", timeout=120)
    g.stop(6)
    shutil.rmtree(g.data(6))

others = [] if "--control" in sys.argv else list(g.servers.values())
for it in others:
    it.send_signal(signal.SIGSTOP)
g.start(6)
time.sleep(1)
command = ["root", "roll", f"{g.dir}/successor/root-1.key"]
roll = sp.Popen(g.command(*command), stdin=sp.DEVNULL, stdout=sp.DEVNULL)
deadline = time.monotonic() + 100
while roll.poll() is None and time.monotonic() < deadline:
    status, seen = call(g, 6, "admin", "GET", "/v1/directory")
    if status == 200 and seen["signed"]["rollovers"]:
        break
    time.sleep(0.3)
for it in others:
    it.send_signal(signal.SIGCONT)
time.sleep(10)
roll.kill()
g.say(*command, timeout=20, most=100)

is_healthy = g.is_healthy_within(40)
count = len(g.say("query", "van", most=200).stdout.splitlines())
is_saved = g.send("van", ["one more"], via=1, patience=5)
summary = (
    f"with every server up, a query gives {count} of 100 acknowledged reports, a new one is {'' if is_saved else 'not '}"
    f"saved, and `status --wait` {'says' if is_healthy else 'does not say'} healthy"
)
recover = g.say("recover", most=0)
time.sleep(15)
g.stop(*g.servers)
disks = [g.must("inspect", "--json", g.data(it)).splitlines() for it in range(1, 8)]
copies = sum(any(json.loads(line)["next"] >= 100 for line in disk) for disk in disks)
summary += f"; after `recover` (exit {recover.returncode}), {copies} disks have them"
verdict(count < 100 or not is_saved, summary)
