"""P109: a cursor whose reports have expired is refused with the time to go on from, and "nothing is skipped in silence".
P49: cursors never depend on dates.

Most clocks are an hour slow for a while, and are put right. A reader's cursor is refused with 410 and a time. It goes on
from that time, as the guide says, but only after expiry has moved on into the reports that were misdated. It is not
refused again. It catches up without the reports that expired meanwhile, and without many that are still kept.

With --control no clock is wrong. The reader is then refused again, goes on, and gets all that is kept.
"""

import sys
import time

import https
from group import need, noise, verdict, wait_for
from rig import Rig

group = Rig([2, 2, 1], flush_bytes=8192, shim=True).found()
group.must("enroll", "van", "--home", "s1")
group.must("retain", "30s", "--yes")
get = lambda path: https.call(group, 5, "reader", "GET", f"/v1/{path}")
session = get("vehicles/van")[1]["session"]
began = time.monotonic()


def report_until(seconds):
    while time.monotonic() < began + seconds:
        need(group.send("van", noise(1), via=1), "no ack")
        time.sleep(0.3)


cursor = get(f"feed?shard=0&since_ms={int(time.time() * 1000)}")[1]["cursors"][0]
report_until(8)
group.dial("clock", "" if "--control" in sys.argv else -3600, 1, 2, 3)
report_until(28)
group.dial("clock", "", 1, 2, 3)
report_until(32)
wait_for("the refusal", lambda: get(f"feed/{cursor}")[0] == 410)
go_on = lambda refusal: get(f"feed?shard=0&since_ms={refusal['refusal']['Expired']['history_starts']}")[1][
    "cursors"
][0]
cursor = go_on(get(f"feed/{cursor}")[1])
report_until(48)

given, refusals = [], 0
while True:
    status, page = get(f"feed/{cursor}")
    if status == 410:
        cursor, refusals = go_on(page), refusals + 1
        continue
    need(status == 200, f"the feed fails: {page}")
    given, cursor = given + [it["seq"] for it in page["reports"]], page["next"]
    if page["end_ms"] is not None and page["read_until_ms"] >= page["end_ms"]:
        break
kept = [it["seq"] for it in get(f"sessions/{session}/reports")[1]["reports"]]
print(
    f"refused {refusals} more times; the feed gave {given[0]} to {given[-1]}, and a query then gave {kept[0]} to {kept[-1]}"
)
skipped = sorted(set(kept) - set(given))
verdict(skipped, f"the reader caught up, and lacks {len(skipped)} reports that are still kept")
