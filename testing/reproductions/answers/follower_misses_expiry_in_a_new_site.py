"""`feed --follow` is held up while a site is added, and its shard saves reports that then expire. Is it told, when it
finds the new root? And is a caller of the API, who asks for that root as data.md says?"""

import atexit
import os
import signal
import subprocess
import time

from group import Group, verdict
from https import call

group = Group([2, 2, 2]).found()
out = f"{group.root}/feed.jsonl"
feed = group.command("feed", "--follow", "--cursors", f"{group.root}/cursors")
reader = subprocess.Popen(feed, stdout=open(out, "a"))
atexit.register(reader.kill)
while not os.path.exists(f"{group.root}/cursors"):
    assert reader.poll() is None
    time.sleep(0.2)
reader.send_signal(signal.SIGSTOP)

group.must("add", "--site", "s4", "--location", "4,0", "--listen", ",".join(group.addresses(7)))
group.tune(7)
group.start(7)
group.must("add", "--resume", 7)
shard = group.must("enroll", "van", "--home", "s4").splitlines()[0].split()[-1]
assert group.send("van", range(10), via=1)
group.must("retain", "5s", "--yes")
while (done := group.run("query", "van")).returncode or done.stdout:
    time.sleep(0.5)
group.must("retain", "forever")
assert group.send("van", range(10, 13), via=1)

reader.send_signal(signal.SIGCONT)
while reader.poll() is None and not os.path.getsize(out):
    time.sleep(0.2)
[cursor] = call(group, 1, "reader", "GET", f"/v1/feed?shard={shard}&since_ms=1")[1]["cursors"]
status = call(group, 1, "reader", "GET", f"/v1/feed/{cursor}")[0]
given = len(open(out).readlines())
verdict(given > 0 or status != 410, f"the reader was given {given} of 13 reports; the API answers {status}")
