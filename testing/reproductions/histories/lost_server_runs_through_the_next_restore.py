"""A group that has been restored once takes a new cold copy, and goes back to it. It adds server 6, and goes back to the
copy again while 6 is running. Server 6 then has the latest restoration that anyone has, but it is of the history that
is being given up. The command must restore the copies."""

import shutil

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from reader import Reader
from restore_rig import Fleet

restores_in_place()

RESTORE = ("restore", "--in-place", "--yes", "--revoked", "/dev/null")

group = Fleet([1] * 5).found()


def answers():
    try:
        return Reader(group, 6).get("directory")[1].get("history")
    except OSError:
        return None


group.enroll("van")
assert group.report("van", ["copied"], patience=60)
for nth in range(2):
    group.take_cold_copy()
    group.return_to_cold_copy()
    group.must(*RESTORE)
    group.await_health()
    for server in group.copied if nth == 0 else []:
        shutil.rmtree(f"{group.root}/copy{server}")
group.add("s1")
group.await_health()
group.power_off(6)
group.return_to_cold_copy()
group.start(6)
until(answers, 60, "server 6")
said = group.run_from(group.dir, *RESTORE, timeout=120)
is_served = said.returncode == 0 and group.report("van", ["later"], patience=60)
answer = group.query("van")[0]
verdict(not (is_served and answer == ["copied", "later"]), f"a query gives {answer}")
