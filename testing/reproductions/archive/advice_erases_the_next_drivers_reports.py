"""`erase van --until SPAN` erases the former driver's reports. Later the operator does as that command advises, or with
`status` as that does, to destroy their bytes now. Those must go, and the next driver's reports must stay."""

import re
import shlex
import sys
import time

from erasure_rig import files_with, query, secrets, send
from group import need, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.enroll("van")
first = send(group, "van", secrets(10))
time.sleep(2)
erase = "erase", "van", "--until", "1s", "--yes"
said = group.must(*erase)
second = send(group, "van", secrets(10))
time.sleep(2)
need(query(group, "van") == second, "the first erasure was wrong")

said = group.run("status").stdout if "status" in sys.argv else said
advice = next(it for it in said.splitlines() if "not yet gone" in it or "within 30 days" in it)
print(advice)
advised = re.search("`wrenfield ([^`]*)`", advice)
group.must(*(shlex.split(advised[1]) if advised else [*erase[:-1], "--now"]), "--yes", timeout=200)
with group.paused():
    traces = files_with(first, *map(group.data, group.servers))
left = query(group, "van")
verdict(
    left != second or traces,
    f"{len(left)} of the next driver's 10 reports are left, and the first's are in {traces}",
)
