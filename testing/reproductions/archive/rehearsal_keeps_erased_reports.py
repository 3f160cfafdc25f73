"""A rehearsed restore, which docs/disaster-recovery.md advises, leaves a copy of the whole archive in the
running group's store. Nothing says to delete it, and a later `erase --now` says that the bytes are gone
from the archive. It holds if they are gone, or if `restore` or `erase` names that folder."""

import os
import subprocess as sp
import time

from group import verdict
from stores_rig import Bucket, Fleet, Restored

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

rehearsal = Restored(group, store.url).found()
folder, said = f"group-{rehearsal.id}", rehearsal.said.stdout + rehearsal.said.stderr
rehearsal.close()
done = group.run("erase", "private", "--now", "--yes")
print(done.stdout)
left = [name for name, body in list(store.objects.items()) if secret[:32] in body]
verdict(
    bool(left) and done.returncode == 0 and folder not in said + done.stdout + done.stderr,
    f"the erased report is in {left}",
)
