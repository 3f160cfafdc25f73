"""`restore` from the archive believes the clock of the machine that it runs on.

`behind` and `ahead` put that one clock an hour out. If the command refuses, the operator sets the clock and runs it again.
It also checks that `--trust-clock` lets the command go on."""

import os
import re
import sys
import time

from group import verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5, shim=True).found().with_archive()
old.enroll("van")
assert old.report("van", ["archived"])
old.await_archived()
old.must("archive", "pause")
since = int(time.time() * 1000)
assert old.report("van", ["lost"])
until = int(time.time() * 1000)
old.lose_every_disk()

old.dial("clock", {"behind": -3600, "ahead": 3600}[sys.argv[1]], "operator")
os.environ.update(LD_PRELOAD=old.shim, DIALS=f"{old.root}/dialoperator")
new = Restored(old)
trusting = Restored(old, "--trust-clock", "--group", old.id).said if new.said.returncode else None
del os.environ["LD_PRELOAD"]
print(new.said.stdout, new.said.stderr)
if trusting:
    assert "this machine's clock says" in new.said.stderr
    assert trusting.returncode == 0, trusting.stderr
    new.said = new.run(*new.said.args[new.said.args.index("restore") :])
new.found()

began = int(time.time() * 1000)
assert new.report("van", ["new"], home=old, patience=60)
span = new.query("van", "--since", since, "--until", until)
later = new.query("van", "--since", began)
feed = new.run("feed", *re.search(r"`wrenfield feed (--since .*?)`", new.said.stdout)[1].split())
verdict(
    "abandoned" not in str(span[1]) or later != (["new"], 0) or len(feed.stdout.splitlines()) != 1,
    f"the lost span gives {span}, the time since the restore {later}, and the feed {feed.stdout}{feed.stderr}",
)
