"""A first run of `feed --follow --since` takes its roots from a server that has missed a new site. It takes that site for
one that came later, and reads it from its very start. With `expiry`, some of its old reports have expired, and the reader
exits with "expired unread" although it has missed nothing. That server also tells a caller of the API that there is no
such shard. If it catches up before it answers, this shows nothing."""

import atexit
import json
import signal
import subprocess as sp
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([2, 2, 2]).found()
addresses = [group.addresses(it)[2] for it in range(1, 7)]
others = ["--api", ",".join(addresses[1:])]
group.servers[1].send_signal(signal.SIGSTOP)
group.count = 7
group.must("add", "--site", "new", "--location", "9,0", "--listen", ",".join(group.addresses(7)), *others)
group.tune(7)
group.start(7)
group.must("add", "--resume", 7, *others)
shard = group.must("enroll", "van", "--home", "new", *others).splitlines()[0].split()[-1]
assert group.send("van", range(5), via=2)
if "expiry" in sys.argv:
    group.must("retain", "5s", "--yes", *others)
    wait_for("expiry", lambda: not group.must("query", "van", *others), 200)
    group.must("retain", "forever", *others)
time.sleep(2)
assert group.send("van", range(5, 8), via=2)
since = json.loads(group.must("query", "van", "--from", 5, "--format", "json", *others))[0]["received_ms"]

out = f"{group.root}/feed.jsonl"
command = group.command("feed", "--follow", "--since", since, "--api", ",".join(addresses))
feed = sp.Popen(command, stdout=open(out, "w"))
atexit.register(feed.kill)
path = f"/v1/feed?shard={shard}&since_ms=1"
asked = ThreadPoolExecutor().submit(call, group, 1, "reader", "GET", path)
time.sleep(1)
group.servers[1].send_signal(signal.SIGCONT)


def seqs():
    return [json.loads(it)["seq"] for it in open(out) if it.endswith("\n")]


wait_for("the feed", lambda: feed.poll() is not None or 7 in seqs())
status = asked.result()[0]
verdict(
    seqs() != [5, 6, 7] or feed.poll() is not None or status == 404,
    f"the feed gave {seqs()}, and its exit code is {feed.poll()}; the API answers {status}",
)
