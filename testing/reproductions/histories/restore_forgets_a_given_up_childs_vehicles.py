"""A shard splits. Its children are given up with no backup, and the parent with one. A new group is then restored from
the archive. It has the van's 3 reports from before the split, so a query must give them, no report may get one of their
numbers, and `erase` must work. With `control` the children have their backups."""

import glob
import shutil
import sys

from erasure_rig import query, secrets, send, told
from group import verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 10).found().with_archive()
session = old.enroll("van")
send(old, "van", secrets(3))
old.must("split", 0)
old.await_health()
old.await_archived()
old.power_off(*range(1, 6))
if "control" not in sys.argv:
    for folder in glob.glob(f"{old.lake}/group-*/backups/[12]0000"):
        shutil.rmtree(folder)
old.must("unsafe-recover", *range(1, 6), "--yes", timeout=200)
print("given up:", told(query(old, "van")))
old.await_backups()
old.lose_every_disk()
new = Restored(old).found()


def in_feed():
    return len(new.run("feed", "--skip-lost", timeout=40).stdout.splitlines())


answer, fed = query(new, "van"), in_feed()
file, to = f"{old.dir}/vehicles/van/credentials.json", new.addresses(min(new.servers))[0]
sent = new.run("send", "--credentials", file, "--to", to, "--patience", 15, input="z\n")
print("send:", sent.stdout, sent.stderr)
erased = new.run("erase", session, "--yes")
print("erase:", erased.stdout, erased.stderr)
left = in_feed()
verdict(
    not (isinstance(answer, list) and len(answer) == fed == 3)
    or not sent.returncode
    or erased.returncode
    or left,
    f"the feed has {fed} of its reports, a query gives {told(answer)}, send exits {sent.returncode}, "
    f"and erase exits {erased.returncode} and leaves {left}",
)
