"""Bug 367. Every disk goes back to a snapshot that is later than the last footprint. Until the van next reports, a query must not
give fewer reports than were acknowledged without saying so."""

import shutil

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
assert group.report("van", ["first"], patience=90)
# Footprints are a minute apart, but the store is away so that none falls in between on a slow machine.
shutil.move(group.lake, kept := f"{group.root}/kept")
group.take_snapshots_while_running()
assert group.report("van", ["second"], patience=90)
group.return_to_cold_copy()
shutil.rmtree(group.lake, ignore_errors=True)
shutil.move(kept, group.lake)
group.await_health()
done = group.run("query", "van", "--format", "text")
is_short = done.returncode == 0 and done.stdout.split() == ["first"] and "incomplete" not in done.stderr
verdict(is_short, f"the query exits {done.returncode}, and gives {done.stdout.split()}")
