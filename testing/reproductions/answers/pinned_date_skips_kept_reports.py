"""A feed's first run confirms nothing, while history starts at a date that fast clocks gave. The clocks are put
right, and more reports expire. The next run must say "expired unread". The control leaves the clocks alone."""

import sys
import time

from erasure_rig import until
from group import is_refused, need, verdict
from restore_rig import Fleet

g = Fleet([1] * 5, shim=True).found()
g.enroll("van")


def expire(*reports):
    need(g.report("van", list(reports), patience=60), "acks")
    g.must("compact")
    g.must("retain", "5s", "--yes")
    need(until(lambda: g.query("van") == ([], 0), 90), "expiry")
    g.must("retain", "1day", "--yes")


def set_clocks(ahead):
    if "--control" not in sys.argv:
        g.dial("clock", ahead, *range(1, 6))
        time.sleep(8)


feed = lambda *flags: g.run("feed", "--cursors", f"{g.root}/cursors", *flags)
set_clocks(3600)
expire("old")
need(g.report("van", ["unread"], patience=60), "acks")
need(feed("--exec", "cat >/dev/null; false").returncode, "the consumer to fail")
print(open(f"{g.root}/cursors").read())
set_clocks(0)
expire("unread too")
need(g.report("van", ["kept"], patience=60), "acks")
done = feed()
need(g.report("van", ["new"], patience=60), "acks")
again = feed()
verdict(
    not is_refused(done, "expired unread"),
    f"a query gives {g.query('van')}; the feed exits {done.returncode} with {done.stdout + done.stderr!r}, then {again.returncode} with {again.stdout!r}",
)
