"""Three of five stopped disks each have one flipped bit in a piece of one segment, far apart. Every byte has four sound pieces, so a
restore from them must give every report. With `aside`, their servers had set those files aside."""

import os
import sys

from group import need, verdict
from history_rig import one_van_a_part, pieces, send_all
from rig import flip
from sources_rig import Group

REPORTS = 3000

group = Group([1] * 5).found()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
vans = one_van_a_part(group)
need(send_all(group, vans, REPORTS, patience=90), "acks")
group.must("compact")
group.await_health()
group.stop()
files = sorted((it for server in range(1, 6) for it in pieces(group, server)), key=os.path.basename)
for path, place in zip(files, (0.3, 0.6, 0.9), strict=False):
    flip(path, int(os.path.getsize(path) * place))
    if "aside" in sys.argv:
        os.rename(path, os.path.splitext(path)[0] + ".damaged")
# A group that lacks history never becomes healthy.
group.await_health = lambda: group.run("status", "--wait", "--timeout", "60s")
group.must_restore("--revoked", "/dev/null")
counts = [len(group.must("query", van, "--skip-lost").splitlines()) for van in vans]
verdict(min(counts) < REPORTS, f"of each van's {REPORTS} reports, queries give {counts}")
