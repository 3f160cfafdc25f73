"""An earlier release leaves reports in its outbox, and today's `send` adds to them. The vehicle goes back to that release:
0.1.0, or the one that is given. It must refuse the outbox by name, and today's must then deliver every report.
With `--after-0.2.0`, that release had the outbox first."""

import sys

from group import BINARY, Group, is_refused, verdict
from previous_release import previous

first = previous(release="0.2.0") if "--after-0.2.0" in sys.argv else None
earlier = previous("wrenfield", *(it for it in sys.argv[1:] if not it.startswith("--")))
group = Group([1] * 5, binary=earlier).found()
group.must("enroll", "van")
group.migrate()
nowhere = "--to", f"{group.net}.200:9", "--patience", 1
group.binary = first or earlier
assert group.send("van", [0], via=1, patience=90)
assert is_refused(group.run("send", "van", *nowhere, input="1\n"), "still unacknowledged")
group.binary = BINARY
assert is_refused(group.run("send", "van", *nowhere, input="2\n3\n"), "still unacknowledged")
group.binary = earlier
back = group.run("send", "van", "--to", group.addresses(1)[0], input="")
group.binary = BINARY
group.send("van", [4], via=1, patience=90)
found = group.must("query", "van").split()
verdict(
    not is_refused(back, "another version of this library") or found != list("01234"),
    f"the earlier release said {back.stderr!r}, and the group has {found}",
)
