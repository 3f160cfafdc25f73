"""A server that a provisioner added is stolen, and an admin removes it from a machine that has no root
key. The root key's holder then runs `recover`.

`recover 6` does not know the server, and plain `recover` leaves it out of the directory together with its
removal. When the thief starts it, its peers give it the new group secret. With `--control` the server was
added beside the root key."""

import subprocess as sp
import sys
import time

from group import BINARY, verdict
from rig import Rig

group = Rig([1] * 5).found()
group.must("credential", "issue", "provisioner", "ops")
group.must("enroll", "van", "--home", "s1")
elsewhere = f"{group.root}/ops"


def away(*args):
    reach = ["--credentials", f"{group.dir}/admin", "--api", group.addresses(1)[2]]
    done = sp.run(
        [BINARY, "--dir", elsewhere, *map(str, args), *reach], capture_output=True, text=True, timeout=90
    )
    assert done.returncode == 0, done
    return done.stdout


if "--control" in sys.argv:
    group.add("s1")
else:
    away(
        "add",
        "--site",
        "s1",
        "--listen",
        ",".join(group.addresses(6)),
        "--provisioner",
        f"{group.dir}/credentials/ops.provisioner",
    )
    group.config = lambda server: f"{elsewhere if server == 6 else group.dir}/servers/{server}/server.toml"
    group.tune(6)
    group.start(6)
group.await_health()
assert group.send("van", ["before the theft"], 6)

group.kill(6)  # It is carried off.
print(away("remove", "--now", 6, "--yes"))
for server in range(1, 6):  # As `remove` has just asked.
    open(f"{group.dir}/servers/{server}/revoked.txt", "a").write("6.server.wrenfield\n")
for words in ["recover", 6], ["recover"], ["recover", "--reinstate"]:
    done = group.run(*words, "--yes")
    print(words, done.returncode, done.stdout, done.stderr)
    if done.returncode == 0:
        break
else:
    verdict(True, "every form of `recover` is refused")
group.await_health()
assert group.send("van", ["after the cure"], 1)

group.start(6)  # By the thief.
time.sleep(8)
# Only a server that has the new series' secret and seeds can answer a vehicle that has handshaken since.
has_the_keys = group.send("van", ["through the thief"], 6, patience=10)
read = sp.run(
    [BINARY, "--dir", group.dir, "query", "van", "--api", group.addresses(6)[2]],
    capture_output=True,
    text=True,
    timeout=30,
).stdout.splitlines()
status = group.show("afterwards")
verdict(
    has_the_keys or bool(read),
    f"after `recover`, the removed server has the new keys: {has_the_keys}; it can read {len(read)} reports; the group is called {status['condition']}",
)
