"""With the root key offline, as the guide advises, a removed server stays "in service" in the provisioner's plan for good.

An admin removes server 6, and wipes it. `add --provisioner` for the rebuilt machine is then refused: "servers 6 and 7 would
both be at ...". `add --reconcile` says that "the records here agree with the group", and changes nothing. The root's folder
has the same fault, and there `init --update` refuses a true list of machines, since "the group has a server" that it has
removed.

With --control the removal is made beside the root key, and the provisioner is issued after it.
"""

import shutil
import sys

from group import verdict
from machines import Machines

g = Machines([2, 2, 2]).found()
laptop, provisioner = f"{g.root}/laptop", f"{g.root}/ops.provisioner"
shutil.copytree(f"{g.dir}/admin", f"{g.root}/admin")
remote = "--credentials", f"{g.root}/admin", "--api", g.addresses(1)[2]
if "--control" in sys.argv:
    g.do("remove", 6, most=0)
g.do("credential", "issue", "provisioner", "ops", "--out", provisioner, most=0)
g.do("remove", 6, *remote, dir=laptop, most=0)
g.stop(6)
shutil.rmtree(g.data(6))
g.do("declare-wiped", 6, *remote, dir=laptop)

g.say("add", "--reconcile", "--provisioner", provisioner, *remote, dir=laptop)
with open(machines := f"{g.root}/machines.txt", "w") as file:
    print(f"anycast {g.net}.200", file=file)
    for site, servers in enumerate([(1, 2), (3, 4), (5,)], 1):
        print(
            f"site s{site} {site} 0", *(f"server {g.net}.{it} 27100" for it in servers), sep="\n", file=file
        )
update = g.say("init", "--update", machines, most=200)
add = g.say(
    "add",
    "--site",
    "s3",
    "--listen",
    ",".join(g.addresses(6)),
    "--provisioner",
    provisioner,
    *remote,
    dir=laptop,
)
refused = [name for name, it in (("`add`", add), ("`init --update`", update)) if it.returncode]
if any(it.returncode and f"{g.net}.6:" not in it.stderr for it in (add, update)):
    sys.exit("set-up failed: a command failed for another reason")
verdict(refused, f"{' and '.join(refused) or 'no command'} took removed server 6 to be in service")
