"""An admin turns automatic splits off and blocks a name. `recover` is run, and then a site is added.

Splitting is on again, which neither `recover` nor the documents say, and the blocked name saves reports in
the new site. With `--control` there is no `recover`."""

import sys

from group import verdict
from rig import Rig

group = Rig([1] * 5).found()
group.must("autosplit", "off")
group.must("revoke", "rogue", "--unregistered")
said = "" if "--control" in sys.argv else group.must("recover")
print(said)
is_on = "only when" not in group.must("autosplit")

group.must("add", "--site", "nyc", "--location", "9,9", "--listen", ",".join(group.addresses(6)))
group.tune(6)
group.start(6)
group.await_health()
group.must("add", "--resume", 6)
is_saved = group.run("enroll", "rogue", "--home", "nyc").returncode == 0 and group.send(
    "rogue", ["hello"], 1, patience=8
)
verdict(
    is_on and "autosplit" not in said or is_saved,
    f"splitting is on again: {is_on}; the blocked name saved a report: {is_saved}",
)
