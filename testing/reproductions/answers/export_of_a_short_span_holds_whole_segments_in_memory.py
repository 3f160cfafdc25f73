"""`export --since` and `--until` write the reports of a span. 600 vans each report 1,000 times, and that is
compacted. An export asks for one round of those reports, which is 0.6 MB. Its memory must not grow with the 600 MB
that it passes over, or a short span of a real fleet cannot be exported. The control asks for a span with no report."""

import os
import subprocess as sp
import sys
import time

import pyarrow.parquet

from group import Group, verdict
from readers_rig import Gateway

group = Group([1] * 5).found()
group.must("autosplit", "off")
gateway = Gateway(group)
gateway.enroll([f"van-{nth}" for nth in range(600)], "s1")


def moment():
    time.sleep(1)
    now = int(time.time() * 1000)
    time.sleep(1)
    return now


def report(names, count):
    gateway.save({name: [b"x" * 1000] * count for name in names})


names = list(gateway.sessions)
report(names, 1)
since = moment()
report(names, 1)
until = moment()
for _ in range(4):
    for first in range(0, len(names), 3):
        report(names[first : first + 3], 250)
group.must("compact", timeout=300)

until, wanted = (since + 1, 0) if "--control" in sys.argv else (until, len(names))
export = sp.Popen(group.command("export", f"{group.root}/span.parquet", "--since", since, "--until", until))
_, status, usage = os.wait4(export.pid, 0)
if status or pyarrow.parquet.read_metadata(f"{group.root}/span.parquet").num_rows != wanted:
    sys.exit("set-up failed: the export does not have the span's reports")
verdict(
    usage.ru_maxrss > 300_000,
    f"to write {wanted} reports, `export` took {usage.ru_maxrss // 1000} MB of memory",
)
