"""A shard split long ago, and its reports and some of its children's have expired. A feed's first run meets one
dead server, and its consumer fails once. Nothing expires after that, so the next run must give the kept report.
In the control no server is down."""

import sys

from erasure_rig import until
from group import need, verdict
from restore_rig import Fleet

g = Fleet([1] * 5).found()
root = int(g.enroll("van")[:4], 16)
need(g.report("van", ["parent's"], patience=60), "acks")
g.must("split", root)
g.await_health()
need(g.report("van", ["child's"], patience=60), "acks")
g.must("compact")
g.must("retain", "5s", "--yes")
need(until(lambda: g.query("van") == ([], 0), 90), "expiry")
until(lambda: False, 5)
g.must("retain", "1day", "--yes")
need(g.report("van", ["kept"], patience=60), "acks")
if "--control" not in sys.argv:
    g.kill(root + 1)
feed = lambda consumer: g.run("feed", "--cursors", f"{g.root}/cursors", "--exec", consumer)
need('"seq":2' in feed("cat; false").stdout, "the first run to read the report")
print(open(f"{g.root}/cursors").read())
done = feed("cat")
verdict(
    done.returncode,
    f"a query gives {g.query('van')}; the feed exits {done.returncode}: {done.stdout}{done.stderr}",
)
