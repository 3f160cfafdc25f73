"""Today's `send` leaves three reports in its outbox, and the vehicle goes back to an earlier release: 0.1.0, or the one
that is given. That must deliver them or refuse the outbox. Today's then runs again. With `--after-0.2.0`, that release
had the outbox first."""

import sys

from group import BINARY, Group, is_refused, verdict
from previous_release import previous

first = previous(release="0.2.0") if "--after-0.2.0" in sys.argv else BINARY
earlier = previous("wrenfield", *(it for it in sys.argv[1:] if not it.startswith("--")))
group = Group([1] * 5, binary=earlier).found()
group.must("enroll", "van")
group.migrate()
group.binary = first
assert group.send("van", [0], via=1, patience=90)
group.binary = BINARY
away = group.run("send", "van", "--to", f"{group.net}.200:9", "--patience", 1, input="1\n2\n3\n")
assert is_refused(away, "3 reports are still unacknowledged")
group.binary = earlier
group.send("van", [], via=1, patience=90)
group.binary = BINARY
group.send("van", [4], via=1, patience=90)
found = group.must("query", "van").split()
verdict(found != list("01234"), f"the group has {found}")
