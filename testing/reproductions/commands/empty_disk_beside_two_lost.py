"""Three of one shard's voters are lost for good. Another shard had two of them, and a third voter of it comes back on an
empty disk. `unsafe-recover` of the three must refuse before it abandons them, and end once that voter is named too.
With `copied`, it comes back on a copy of its files, which counts as empty."""

import shutil
import sys

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([1] * 10).found()
lost, emptied, witness = [1, 2, 3], 5, 6
layout = call(group, witness, "admin", "GET", "/v1/directory")[1]["layout"]
holders, shard = [set(layout["shards"][str(it)]["placement"]["holders"]) for it in range(10)], 3
if "wide" in sys.argv:
    lost = sorted(holders[0])[:3]
    shard = next(it for it in range(10) if len(holders[it] & set(lost)) == 2)
    emptied, witness, _ = sorted(holders[shard] - set(lost))
else:
    assert holders[shard] == {2, 3, 4, 5, 6}
group.enroll("van", f"s{shard + 1}")
assert group.report("van", ["a"], patience=90)
group.power_off(*lost, emptied)
copy = shutil.copytree(group.data(emptied), f"{group.root}/copy")
shutil.rmtree(group.data(emptied))
if "copied" in sys.argv:
    shutil.copytree(copy, group.data(emptied))
group.start(emptied)
wait_for(
    "the disk to be named", lambda: any(emptied in it["blank"] for it in group.status().get("shards", []))
)


def recover(*servers):
    command = ["unsafe-recover", *servers, "--server", witness]
    wait_for("an answer", lambda: any(it in group.run(*command).stderr for it in ("--yes", "empty")))
    done = group.run(*command, "--yes", timeout=120)
    print(done.stdout, done.stderr)
    return done


done = recover(*lost)
abandoned = call(group, witness, "admin", "GET", "/v1/directory")[1]["layout"]["removed"]
if abandoned or f"disks of server {emptied}." not in done.stderr:
    verdict(True, f"`unsafe-recover` ended with {done.returncode} (124: never), and abandoned {abandoned}")
group.power_off(emptied)
done = recover(*lost, emptied)
reports = group.query("van")
verdict(
    done.returncode or reports[0] != ["a"],
    f"the way on ends with {done.returncode}, and a query gives {reports}",
)
