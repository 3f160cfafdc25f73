"""A thief with the root key invents a vehicle, and takes over one that an enroller had enrolled. The
operator follows "Replace the root key" to the end. Can the thief still report as either, though nothing
named them? Control: a vehicle that the thief certified and did not register is shut out."""

import re
import shutil
import subprocess as sp

from group import BINARY, Group, verdict

group = Group([1] * 5).found()
group.must("credential", "issue", "enroller", "factory")
at = lambda folder, *args, **options: sp.run(
    [BINARY, "--dir", f"{group.root}/{folder}", *map(str, args)],
    capture_output=True,
    text=True,
    timeout=60,
    **options,
)
at(
    "factory",
    "enroll",
    "van",
    "--credentials",
    f"{group.dir}/credentials/factory.enroller",
    "--api",
    group.addresses(1)[2],
    check=True,
)
shutil.copytree(group.dir, f"{group.root}/thief")
at("thief", "enroll", "ghost", check=True)
at("thief", "enroll", "van", "--replace", check=True)
at("thief", "enroll", "unregistered", "--api", f"{group.net}.99:1", check=True)

said = group.must("root", "roll", f"{group.dir}/successor/root-1.key")
for role, name, folder in ("admin", "operator", "admin"), ("reader", "analyst", "reader"):
    group.must("credential", "issue", role, name, "--replace", "--out", f"{group.dir}/{folder}")
group.must("credential", "revoke", "factory")
for server in range(1, 6):
    group.must("credential", "issue", "server", server, "--yes")
    group.kill(server)
    group.start(server)
    group.await_health()
retired = group.run("root", "retire")
said += retired.stdout + retired.stderr
reports = lambda name: (
    at("thief", "send", name, "--to", group.addresses(1)[0], "--patience", 8, input="forged\n").returncode
    == 0
)
assert retired.returncode or not reports("unregistered")
unnamed = [name for name in ("ghost", "van") if not re.search(rf"\b{name}\b", said) and reports(name)]
verdict(
    retired.returncode == 0 and unnamed,
    f"`root retire` exited {retired.returncode}; the thief still reports as {unnamed}, which it did not name",
)
