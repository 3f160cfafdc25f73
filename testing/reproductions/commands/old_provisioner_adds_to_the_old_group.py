"""After `restore`, "other credentials go on working". A provisioner from before it adds a server. Control:
one that is issued afterwards."""

import time

from group import is_refused, verdict
from restore_rig import Fleet, Restored


def joins(provisioner):
    new.count += 1
    done = new.run(
        "add", "--site", "s1", "--listen", ",".join(new.addresses(new.count)), "--provisioner", provisioner
    )
    print(done.stdout, done.stderr)
    if is_refused(done, "issue a new provisioner"):
        return None
    new.tune(new.count), new.start(new.count)
    time.sleep(12)
    return not any(f"Server {new.count} " in line for line in new.show("after the add")["advice"])


old = Fleet([1] * 5).found().with_archive()
old.must("credential", "issue", "provisioner", "ops")
old.await_backups()
old.lose_every_disk()
new = Restored(old).found()
new.must("credential", "issue", "provisioner", "later")
assert joins(f"{new.dir}/credentials/later.provisioner")
joined = joins(f"{old.dir}/credentials/ops.provisioner")
verdict(
    joined is False,
    f"`add` {'refused' if joined is None else 'succeeded'}, and the server joined: {bool(joined)}",
)
