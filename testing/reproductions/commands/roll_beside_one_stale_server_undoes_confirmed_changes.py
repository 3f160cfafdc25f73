"""`root roll` signs again only what the servers that answer it know, and one server is enough. Its word then replaces
all that the old root had signed, at every server.

Server 6 is down for maintenance. Meanwhile an archive is set and takes a van's reports, and an admin revokes a reader
from a machine that has no root key. Both commands succeed. Server 6 comes back while the others are out of reach for a
few seconds, and `root roll` is run just then. It waits, and exits 0 once they are back.

The revoked reader then reads reports again. The group has also forgotten its archive, so acknowledged
reports cannot be read. Both changes were confirmed long before the roll's survey.

With --control every server is in reach during the roll.
"""

import glob
import os
import shutil
import signal
import subprocess as sp
import sys
import time

from group import noise, verdict
from https import call
from machines import Machines

g = Machines([2, 2, 2], flush_bytes=20_000).found()
g.do("enroll", "van", most=0)
g.do("enroll", "cab", most=0)
g.do("credential", "issue", "reader", "leaked", most=0)
leaked, laptop, lake = f"{g.dir}/credentials/leaked.reader", f"{g.root}/laptop", f"{g.root}/lake"
shutil.copytree(g.dir, laptop, ignore=shutil.ignore_patterns("authority", "successor", "servers"))

g.stop(6)
os.mkdir(lake)
g.do("archive", "set", lake, "--after", "2s")
if not g.send("van", noise(200), via=1):
    sys.exit("set-up failed: send")
g.do("credential", "revoke", "leaked", dir=laptop, most=100)
deadline = time.monotonic() + 60
while not glob.glob(f"{lake}/group-*/shard-*/*") or glob.glob(f"{g.root}/data[1-5]/shards/*/*.par*"):
    if time.monotonic() > deadline:
        sys.exit("set-up failed: nothing was archived")
    time.sleep(0.5)
if g.count_reports("van", 1) != 200 or call(g, 1, leaked, "GET", "/v1/status")[0] != 403:
    sys.exit("set-up failed: before the roll")

others = [] if "--control" in sys.argv else list(g.servers.values())
for it in others:
    it.send_signal(signal.SIGSTOP)
g.start(6)
time.sleep(1)
command = ["root", "roll", f"{g.dir}/successor/root-1.key"]
roll = sp.Popen(g.command(*command), stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
deadline = time.monotonic() + 100
while roll.poll() is None and time.monotonic() < deadline:
    status, seen = call(g, 6, "admin", "GET", "/v1/directory")
    if status == 200 and seen["signed"]["rollovers"]:
        break
    time.sleep(0.3)
for it in others:
    it.send_signal(signal.SIGCONT)
print(roll.communicate(timeout=120)[0][:600], "... ->", roll.returncode)
if roll.returncode:
    g.do(*command)

time.sleep(8)
if not g.send("cab", ["a secret"], via=1):
    sys.exit("set-up failed: send after the roll")
reads_again = "a secret" in g.say("query", "cab", "--credentials", leaked).stdout
query = g.say("query", "van", most=300)
g.say("archive")
has_archive = any(call(g, it, "admin", "GET", "/v1/directory")[1]["archive"] for it in g.servers)
verdict(
    reads_again or not has_archive,
    f"after a roll that exited 0, the revoked reader {'reads reports again' if reads_again else 'is refused'}, the archive "
    f"is {'kept' if has_archive else 'forgotten'}, and a query gives {len(query.stdout.splitlines())} of 200 acknowledged reports",
)
