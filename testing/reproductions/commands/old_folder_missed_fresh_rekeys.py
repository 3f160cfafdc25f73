"""Two fresh rekeys reach only the three servers that are then lost, and the authority's folder is from before them. After
the unsafe recovery, a running vehicle with a ticket of the lost series must go on, with no further rekey."""

import shutil
import subprocess as sp

from group import Group, verdict
from stores_rig import until

group = Group([1] * 5).found()
group.must("enroll", "van")
old = shutil.copytree(f"{group.dir}/authority", f"{group.root}/old")
group.kill(4, 5)
for _ in range(2):
    group.must("rekey", "--fresh", timeout=300)
# A new server will take this address.
command = group.command("send", "van", "--to", group.addresses(1)[0], "--patience", 120)
van = group.servers["van"] = sp.Popen(command, stdin=sp.PIPE, text=True)
print("before", file=van.stdin, flush=True)
until(lambda: group.count_reports("van", via=1), 120, "its report")

group.kill(1, 2, 3)
group.start(4, 5)
shutil.rmtree(f"{group.dir}/authority")
shutil.copytree(old, f"{group.dir}/authority")
for server in 4, 5:
    until(lambda it=server: group.run("status", "--server", it).returncode in (3, 4, 5), 120, "a survivor")
command = group.command("unsafe-recover", 1, 2, 3, "--yes")
recovery = group.servers["recovery"] = sp.Popen(command, stdout=sp.PIPE, text=True)
assert any("waiting for repair" in line for line in recovery.stdout)
group.kill("recovery")
for server in 6, 7, 8:
    group.must("add", "--site", f"s{server - 5}", "--listen", ",".join(group.addresses(server)), timeout=300)
    group.tune(server)
    group.edit(group.config(server), group.addresses(server)[0], group.addresses(server - 5)[0])
    group.start(server)
group.await_health()
van.communicate("after\n")
saved = group.must("query", "van", "--skip-lost").split()
verdict("after" not in saved, f"`send` exits {van.returncode}, and the group has {saved}")
