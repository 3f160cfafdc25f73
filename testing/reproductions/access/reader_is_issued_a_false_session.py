"""An enroller has enrolled a van. The root's folder, offline, gives the name a second session, which is then revoked
by its id. A reader that is issued for that name must get the van's reports. --control makes no second session."""

import re
import sys
from pathlib import Path

from group import Group, need, verdict

group = Group([1] * 5).found()
group.must("credential", "issue", "enroller", "factory", "--out", factory := f"{group.root}/factory")
own, group.dir = group.dir, f"{group.root}/elsewhere"
group.must("enroll", "van", "--home", "s2", "--credentials", factory, "--api", group.addresses(1)[2])
need(group.send("van", range(5), via=1, patience=60), "no ack came")
group.dir = own
if "--control" not in sys.argv:
    false = re.search(r"\b[0-9a-f]{16}\b", group.must("enroll", "van", "--api", group.addresses(99)[2]))[0]
    group.send("van", ["false"], via=1)
    group.must("revoke", false, input="")
need(group.must("query", "van").split() == list("01234"), "the admin's query misses the true van")

(csv := Path(group.root, "acme.csv")).write_text("name\nvan\n")
group.must("credential", "issue", "reader", "acme", "--vehicles", csv, "--out", key := f"{group.root}/key")
count = group.must("feed", "--credentials", key).count('"name":"van"')
verdict(count != 5, f"the reader's feed exits 0 with {count} of the van's 5 reports")
