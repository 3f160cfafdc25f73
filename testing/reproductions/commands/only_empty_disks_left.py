"""Three of the control group's voters are lost for good, and the other two come back on empty disks.
`unsafe-recover` should refuse, since no replica is left. With `control`, one of the two keeps its disk."""

import shutil
import sys

from group import is_refused, verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([1] * 12).found()
holders = sorted(call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]["control"]["holders"])
left, lost = holders[:2], holders[2:]
group.power_off(*holders)
for server in left[: 1 if "control" in sys.argv else 2]:
    shutil.rmtree(group.data(server))
group.start(*left)

command = ["unsafe-recover", *lost, "--server", 1]
wait_for("an answer", lambda: any(it in group.run(*command).stderr for it in ("--yes", "no replica left")))
done = group.run(*command, "--yes", timeout=60)
print(done.stdout, done.stderr)
status = group.show("afterwards")
control = status["control"]
verdict(
    done.returncode == 124 or not is_refused(done, "no replica left") and control["leader"] is None,
    f"`unsafe-recover` ended with {done.returncode} (124: never), and the control group's leader is {control['leader']}",
)
