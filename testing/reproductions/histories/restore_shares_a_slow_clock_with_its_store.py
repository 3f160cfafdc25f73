"""`restore` runs on the machine that holds the folder store, and that machine's clock is behind the servers', though not
behind the last backup. The span of a lost report is then answered without it, and no error.

The servers' clocks are put forward after the last backup, which stands for time that has passed.

set-back: the new servers' clocks then go back for a while, to before the lost report."""

import json
import sys
import time

from group import verdict
from restore_rig import Fleet, Restored, wait_for

SKEW_S = 600
old = Fleet([1] * 5, shim=True).found().with_archive()
old.enroll("van")
assert old.report("van", ["archived"])
old.await_archived()
old.must("archive", "pause")
at_the_pause = old.backups()
old.stop()
old.dial("clock", SKEW_S, 1, 2, 3, 4, 5)
old.start(1, 2, 3, 4, 5)
since = int((time.time() + SKEW_S - 5) * 1000)
wait_for(
    "a report with the servers' date",
    lambda: old.report("van", ["lost"]) and "lost" in old.query("van", "--since", since)[0],
    180,
)
until = int((time.time() + SKEW_S + 5) * 1000)
old.lose_every_disk()
old.remove_traces(old.lake, at_the_pause)

new = Restored(old)
print(new.said.stdout, new.said.stderr)
new.shim = old.shim
new.dial("clock", SKEW_S, *range(new.first, new.count + 1))
new.await_health = lambda: None  # `status` doubts the dates, since it runs on the slow machine too.
new.found()
wait_for("the archived report", lambda: "archived" in new.query("van")[0])
answers = []


def is_answered():
    answers.append(new.query("van", "--since", since, "--until", until))
    return not answers[-1][1] or "lost" in answers[-1][1]


def is_dated(skew):
    assert new.report("van", ["later"], home=old, patience=60)
    (last,) = json.loads(new.must("query", "van", "--last", 1, "--format", "json"))
    return abs(last["received_ms"] / 1000 - time.time() - skew) < SKEW_S / 4


assert new.report("van", ["new"], home=old, patience=60)
for skew in [SKEW_S // 2, SKEW_S] if "set-back" in sys.argv else []:
    new.dial("clock", skew, *new.servers)
    wait_for("a report with that date", lambda skew=skew: is_dated(skew), 180)
wait_for("an answer", is_answered)
left = new.query("van", "--since", since, "--skip-lost")
verdict(
    not answers[-1][1] or left[0][:1] != ["new"] or left[1],
    f"the span of an acknowledged, lost report gives {answers[-1]}, and with --skip-lost {left}",
)
