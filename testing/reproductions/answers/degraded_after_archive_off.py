"""A store fails, and the operator gives it up with `archive pause` and `archive off`. It held no history.
Does the group become healthy again? Control: it is healthy once every server has been restarted."""

import os
import shutil
import time

from group import Group, verdict

group = Group([1] * 5).found()
os.mkdir(f"{group.root}/lake")
group.must("archive", "set", f"{group.root}/lake", "--after", "5s")
group.await_health()
shutil.move(f"{group.root}/lake", f"{group.root}/gone")
while group.status().get("condition") == "healthy":
    time.sleep(1)
time.sleep(8)
group.run("archive", "pause")
group.must("archive", "off")
time.sleep(45)
status = group.status()
print(group.run("status").stdout)
for server in range(1, 6):
    group.kill(server)
    group.start(server)
    time.sleep(2)
group.await_health()
verdict(
    status["condition"] != "healthy",
    f"45 s after `archive off` the group is {status['condition']}, with advice {status['advice']}; restarts made it healthy",
)
