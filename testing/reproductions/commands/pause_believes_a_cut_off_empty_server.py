"""Server 1, which commands ask first, has an empty disk, and can reach the operator but not its peers. The archive
must still be paused, and resumed with the age that it had."""

import shutil

from group import verdict
from restore_rig import Fleet, wait_for
from rig import behind_proxies

group = behind_proxies(Fleet([1] * 5)).found().with_archive("7h")
group.kill(1)
shutil.rmtree(group.data(1))
group.delay = lambda a, b: None if 1 in (a, b) else 0
group.start(1)
wait_for("server 1", lambda: group.run("status", "--server", 1).stdout)
paused = group.run_from(group.dir, "archive", "pause")
if paused.returncode or "paused" not in paused.stdout:
    verdict(True, repr(paused.stdout + paused.stderr))
resumed = group.run_from(group.dir, "archive", "set", group.lake, "--yes")
verdict("after 7h" not in resumed.stdout, repr(resumed.stdout + resumed.stderr))
