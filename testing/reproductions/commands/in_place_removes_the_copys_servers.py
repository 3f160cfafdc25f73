"""After a cold copy, three servers are replaced in the ordinary way: `add`, then `remove`. Later the group
goes back to the copy, on the five servers that it was taken of, and the operator runs `restore
--in-place`. Control: --one, which replaces only one."""

import shutil
import sys

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["a", "b"])
group.take_cold_copy()
for server in range(1, 6):
    shutil.copytree(f"{group.dir}/servers/{server}", f"{group.root}/etc{server}")
for server in [3] if "--one" in sys.argv else [3, 4, 5]:
    group.add(f"s{server}")
    group.must("remove", server)
    group.kill(server), shutil.rmtree(group.data(server))
group.await_health()

# Each server's folder is on its disk, and goes back with it.
for server in range(1, 6):
    shutil.rmtree(f"{group.dir}/servers/{server}", ignore_errors=True)
    shutil.copytree(f"{group.root}/etc{server}", f"{group.dir}/servers/{server}")
group.return_to_cold_copy()
done = group.run("restore", "--in-place", "--revoked", "/dev/null", "--yes", timeout=45)
print("restore ->", done.returncode, done.stdout, done.stderr)
group.show("afterwards")
stopped = group.status()["control"]["loss"]
readable = group.query("van")
verdict(
    done.returncode == 124 or stopped or done.returncode == 0 and readable[0] != ["a", "b"],
    f"restore ended with {done.returncode} (124: never); the control group's loss: {stopped}; the copy's reports: {readable}",
)
