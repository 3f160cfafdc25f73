"""`drain N --cancel` exits 0 and puts a server back in service. Its help says that any `remove` that waits for it then
fails. A `remove --site` that is waiting for the site's other server drains it again, and removes it for good.
With --control the cancel names the server that `remove` is waiting for just then."""

import signal
import subprocess as sp

from group import verdict
from https import call
from rig import Rig
from steps import CONTROL, need, say, until

g = Rig([2, 2, 2, 2]).found()
layout = lambda: call(g, 1, "admin", "GET", "/v1/directory")[1]["layout"]
log = open(f"{g.root}/remove.log", "w")
remove = sp.Popen(g.command("remove", "--site", "s4"), stdin=sp.DEVNULL, stdout=log, stderr=log)
try:
    need(until(lambda: all(layout()["members"][it]["draining"] for it in "78"), 300), "no drain")
    need(
        until(lambda: "draining" in open(log.name).read() or "waiting" in open(log.name).read(), 300),
        "no word",
    )
    remove.send_signal(signal.SIGSTOP)  # Or a slow cancel could come too late.
    kept = 7 if CONTROL else 8
    need(
        say(g, "drain", kept, "--cancel").returncode == 0 and not layout()["removed"],
        "the cancel came too late",
    )
    remove.send_signal(signal.SIGCONT)
    remove.wait(600)
finally:
    remove.kill()
    print(open(log.name).read())
verdict(
    kept in layout()["removed"],
    f"after the cancel for server {kept}, `remove` exited {remove.returncode}; removed: {layout()['removed']}",
)
