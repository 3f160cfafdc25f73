"""`export` is stopped while it waits for the group, where its draft must have a name, as on NFS. It must leave nothing.
An empty /proc stands in for such a file system."""

import signal
import subprocess as sp
from pathlib import Path

from group import Group, need, verdict
from steps import until

g = Group([1] * 5).found()
for server in g.servers.values():
    server.send_signal(signal.SIGSTOP)
(folder := Path(g.root, "exports")).mkdir()
without_proc = "unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "-"
export = sp.Popen([*without_proc, *g.command("export", folder / "all.parquet")])
is_waiting = lambda: len(list(Path(f"/proc/{export.pid}/task").iterdir())) > 1
need(until(lambda: any(folder.iterdir()) and is_waiting(), 60), "the draft")
export.terminate(), export.wait()
verdict(left := list(folder.iterdir()), f"it left {left}")
