"""Five machines each run the documented `safe-to wipe --wait --config FILE && <change the disk>` at the
same time, as a fleet tool does by default.

All are told yes, and every acknowledged report is gone. With `--control` they go one after another."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from group import noise, verdict
from rig import Rig

group = Rig([1] * 5).found()
group.must("enroll", "van")
assert group.send("van", noise(50, 100), 1)


def is_safe(server):
    return (
        group.run(
            "safe-to", "wipe", "--wait", "--timeout", "20s", "--config", group.config(server)
        ).returncode
        == 0
    )


if "--control" in sys.argv:
    for server in range(1, 6):
        assert is_safe(server)
        group.restart_empty(server)
    wiped = "each in turn"
else:
    wiped = [
        server for server, safe in zip(range(1, 6), ThreadPoolExecutor(5).map(is_safe, range(1, 6))) if safe
    ]
    group.restart_empty(*wiped)
time.sleep(10)
read = group.count_reports("van", 1)
group.show("afterwards")
verdict(
    read != 50,
    f"told that it was safe to wipe: {wiped}; of 50 acknowledged reports, {read or 'none'} can be read",
)
