"""A group makes a fresh rekey, and later splits a shard. A rehearsal of it must answer, and be able to split in its turn.
With `roll`, it replaces its root key instead of that rekey."""

import sys

from group import need, verdict
from restore_rig import Fleet, Restored
from stores_rig import until

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
need(group.report("van", ["before"]), "an ack")
group.must(
    *(
        ("root", "roll", f"{group.dir}/successor/root-1.key", "--yes")
        if "roll" in sys.argv
        else ("rekey", "--fresh")
    )
)
group.must("split", 0)
need(group.report("van", ["after"], patience=60), "an ack")
group.await_archived()
group.await_health()

new = Restored(group, "--rehearse")
need(new.said.returncode == 0, new.said.stderr)
for server in (ids := range(new.first, new.count + 1)):
    new.tune(server)
new.start(*ids)
new.must("bootstrap")
answers = until(lambda: new.query("van", "--skip-lost") == (["before", "after"], 0), 90)
if answers:
    new.await_health()
    new.must("split", 1)
verdict(not answers, f"the rehearsal answers: {answers}")
