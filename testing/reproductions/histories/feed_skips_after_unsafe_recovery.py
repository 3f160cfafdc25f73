"""data.md: the feed gives "every saved report once", and with --cursors "no report is skipped". An unsafe
recovery cuts off the end of a log, but a cursor that is beyond that end stays good. Here the two servers
that are left had been off for 40 s, and group time is ahead of the wall clocks, which were fast at the
first start and were then put right. So positions resume before the cursor, and the feed passes over
reports that are acknowledged AFTER the recovery, also those of a vehicle that lost nothing.

With the argument `right-clocks` nothing is skipped, but the feed gives a second, different report for a
(session, seq), with no sign. Refusing the cursor would do for both."""

import atexit
import base64
import json
import subprocess as sp
import sys
import time

from group import is_refused, verdict
from rig import Rig

everyone, group = range(1, 6), Rig([1] * 5, shim=True)
group.dial("clock", 0 if "right-clocks" in sys.argv else 600, *everyone)
group.start(*everyone)
group.must("bootstrap")
time.sleep(5)
group.dial("clock", 0, *everyone)
group.await_health()
for van in "van", "other":
    group.must("enroll", van, "--home", "s1")


def feed():
    with open(f"{group.root}/feed.jsonl", "a+") as out:
        done = sp.run(
            group.command("feed", "--cursors", f"{group.root}/cursors"), stdout=out, stderr=sp.PIPE, text=True
        )
        print(done.stderr)
        is_refused(done, "abandoned")
        out.seek(0)
        return done.returncode, [
            (it["name"], it["seq"], base64.b64decode(it["payload"]).decode()) for it in map(json.loads, out)
        ]


assert group.send("van", ["early"], via=1)
time.sleep(1)
group.power_off(4, 5)
time.sleep(40)
assert group.send("van", ["lost"], via=1)
assert feed() == (0, [("van", 0, "early"), ("van", 1, "lost")])

group.power_off(1, 2, 3)
group.start(4, 5)
time.sleep(3)
recovery = sp.Popen(
    group.command("unsafe-recover", 1, 2, 3, "--yes"), stdout=sp.PIPE, stderr=sp.DEVNULL, text=True
)
atexit.register(recovery.kill)
next(line for line in recovery.stdout if "abandoned" in line)
for site in "s1", "s2", "s3":
    group.add(site)
assert group.send("other", ["new"], via=4) and group.send("van", ["new"], via=4)

time.sleep(45)  # Until the log has passed the cursor, so that nothing is merely late.
assert group.send("other", ["later"], via=4)
saved = [
    (van, seq, text)
    for van in ("van", "other")
    for seq, text in enumerate(group.must("query", van).splitlines())
]
status, given = feed()
print("queries give", saved, "\nthe feed gave", given)
skipped, keys = [it for it in saved if it not in given], [it[:2] for it in set(given)]
twice = {it for it in keys if keys.count(it) > 1}
verdict(
    status == 0 and bool(skipped or twice),
    f"feed exited with {status}, skipped {skipped}, and gave two different reports for {sorted(twice)}",
)
