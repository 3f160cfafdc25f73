"""Three of one shard's voters are lost for good. Another shard had two of them, and a third voter of it comes back on an
empty disk. `unsafe-recover` of the three should refuse or end, but it abandons them and then waits for ever.
With `control`, that voter keeps its disk. With `named`, it is then stopped and named too, which is the way on."""

import shutil
import sys

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([1] * 10).found()
lost, emptied, witness = [1, 2, 3], 5, 6
layout = call(group, witness, "admin", "GET", "/v1/directory")[1]["layout"]
assert layout["shards"]["3"]["placement"]["holders"] == [2, 3, 4, 5, 6]
group.enroll("van", "s4")
assert group.report("van", ["a"], patience=90)
group.power_off(*lost, emptied)
if "control" not in sys.argv:
    shutil.rmtree(group.data(emptied))
group.start(emptied)


def recover(*servers):
    command = ["unsafe-recover", *servers, "--server", witness]
    wait_for("an answer", lambda: any(it in group.run(*command).stderr for it in ("--yes", "empty")))
    done = group.run(*command, "--yes", timeout=60)
    print(done.stdout, done.stderr)
    return done.returncode, group.show("afterwards").get("condition")


code, condition = recover(*lost)
if "named" in sys.argv:
    group.power_off(emptied)
    code, condition = recover(emptied)
verdict(code == 124, f"`unsafe-recover` ended with {code} (124: never), and the group is {condition}")
