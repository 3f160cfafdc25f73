"""Today's `send` leaves a backlog and then an urgent line, and 0.2.0's delivers them. They must keep their times, so that
`vehicles --newest` gives the urgent one. With `--after-0.2.0`, that release had the outbox first."""

import sys

from group import BINARY, Group, is_refused, need, noise, verdict
from previous_release import previous

earlier = previous(release="0.2.0")
group = Group([1] * 5, binary=earlier)
group.must("enroll", "van")
group.found().migrate()


def leave(lines):
    nowhere = ["--to", f"{group.net}.200:9", "--patience", 3]
    away = group.run("send", "van", "--urgent", "!", *nowhere, input="".join(f"{it}\n" for it in lines))
    need(is_refused(away, "still unacknowledged"), "the lines wait")


group.binary = earlier if "--after-0.2.0" in sys.argv else BINARY
need(group.send("van", ["first"], via=1, patience=90), "the first line")
group.binary = BINARY
leave(noise(10, 500))
leave(["!crash"])
group.binary = earlier
need(group.send("van", [], via=1, patience=90), "the delivery")
group.binary = BINARY
need(len(group.must("query", "van").split()) == 12, "each line once")
shown = group.must("vehicles", "--newest").splitlines()[-1]
verdict("!crash" not in shown, f"--newest gives {shown[:120]}")
