"""An unsafe recovery loses two reports. `export --until T --made`, whose dates reach into the lost span, must be
refused, as it is without --made, which is the control."""

import time

from erasure_rig import abandon
from group import is_refused, need, verdict
from restore_rig import Fleet
from sources_rig import CONTROL, say

g = Fleet([2] * 4).found()
g.enroll("van")
need(g.report("van", ["a1"], patience=90), "acks")
g.must("redundancy", "five-copies")
g.must("compact")
g.await_health()
voters = g.status()["shards"][0]["voters"]
g.kill(*voters[3:])
need(g.report("van", ["a2", "a3"], patience=90), "acks")
until = int(time.time() * 1000) + 1000
abandon(g, voters[:3], voters[3:])
g.await_health()
done = say(g, "export", f"{g.root}/out", "--until", until, *([] if CONTROL else ["--made"]))
verdict(
    not is_refused(done, "--skip-lost"),
    f"of 3 reports, exit {done.returncode}: {(done.stdout + done.stderr)[:80].strip()}",
)
