"""Bug 1700. The clocks go fast while servers 4 and 5 are down, a van reports, and its shard makes a backup. The other three are
lost, and the clocks are put right. After the unsafe recovery, reads of the lost reports' dates must be refused."""

import time

from group import is_refused, need, verdict
from readers_rig import get
from restore_rig import wait_for
from sources_rig import say
from survivors_rig import LOST, Survivors

FAST_S = 3600
group = Survivors(shim=True).with_archive("1day")
wait_for("backups", lambda: len(group.backups()) == 5)
wait_for(
    "the survivors to know the store", lambda: all(group.directory_at(it).get("archive") for it in (4, 5))
)
group.stop_the_survivors()
group.dial("clock", FAST_S, *LOST)
since = int((time.time() + FAST_S - 60) * 1000)
wait_for("the step", lambda: all((get(group, "status", it)[1]["date"] or 0) > since for it in LOST))
need(group.report("van", ["a2", "a3"], patience=120), "no ack")
span = "--since", since, "--until", int((time.time() + FAST_S + 60) * 1000)
group.enroll("other")
group.must("revoke", "other")  # It waits for a backup.
group.lose_the_others()
group.recover_unsafely(group.lake)
reads = ("query", "van", *span), ("export", f"{group.root}/out", "--shards", 0, *span)
short = [it[0] for it in reads if not is_refused(say(group, *it), "abandoned")]
verdict(short, f"for the lost reports' dates, these exit 0 with nothing: {short}")
