"""A rehearsed restore, which docs/disaster-recovery.md advises, leaves a copy of the whole archive in the
running group's store. A later `erase --now` must not say that the bytes are gone while that is there. It
must name the folder, and end once that has been deleted."""

import atexit
import os
import subprocess as sp
import time
from pathlib import Path

from group import verdict
from stores_rig import Bucket, Fleet, Restored, until

store, group = Bucket(), Fleet().found()
group.must("archive", "set", store.url, "--after", "1s")
group.enroll("private")
secret = os.urandom(600).replace(b"\n", b"n").replace(b"\r", b"r")
sp.run(
    group.command("send", "private", "--to", group.addresses(1)[0]),
    input=secret + b"\n",
    capture_output=True,
    check=True,
)
group.await_archived()
time.sleep(4)

rehearsal = Restored(group, store.url)
rehearsal.found()
del store.objects[f"group-{group.id}/restored"]  # That note would stop the running group.
group.await_health()
folder = f"group-{rehearsal.id}"
rehearsal.close()


def left():
    return [name for name, body in list(store.objects.items()) if secret[:32] in body]


said = Path(group.root, "erase.txt")
command = group.command("erase", "private", "--now", "--yes")
erase = sp.Popen(command, stdout=said.open("w"), stderr=sp.STDOUT)
atexit.register(erase.kill)
until(lambda: erase.poll() is not None or folder in said.read_text(), 120)
is_named, has_lied = folder in said.read_text(), erase.poll() == 0 and bool(left())
if not has_lied:
    for name in [it for it in list(store.objects) if it.startswith(folder)]:
        del store.objects[name]
    until(lambda: erase.poll() is not None, 120)
print(said.read_text())
verdict(
    has_lied or not is_named or erase.poll() != 0 or bool(left()),
    f"`erase --now` named the copy: {is_named}; it exited {erase.poll()}; the erased report is in {left()}",
)
