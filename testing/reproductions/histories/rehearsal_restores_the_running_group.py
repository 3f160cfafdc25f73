"""`restore --in-place --rehearse`, from a copy of the folder, reaches the running group and takes it out of service.

With `api`, it is given the addresses of spare machines, which can reach the real ones. With `snapshot` there are only
spare machines, which cannot tell that they are copies until the operator does as the refusal says."""

import os
import shutil
import subprocess as sp
import sys

from group import BINARY, verdict
from restore_rig import Fleet, wait_for

REHEARSE = ["restore", "--in-place", "--rehearse", "--yes", "--revoked", "/dev/null"]
group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["a"])
group.take_cold_copy(snapshot="snapshot" in sys.argv)
spare = group.copy_folder("spare")

if "snapshot" in sys.argv:
    group.return_to_cold_copy()
    assert "cp origin new && mv new origin" in group.run_from(spare, *REHEARSE).stderr
    group.stop()
    for server in range(1, 6):
        shutil.copy(f"{group.data(server)}/origin", f"{group.root}/new")
        os.rename(f"{group.root}/new", f"{group.data(server)}/origin")
    group.start(1, 2, 3, 4, 5)
    wait_for("the servers to start", lambda: group.status().get("condition"))
    verdict(group.run_from(spare, *REHEARSE).returncode, "a rehearsal on snapshots, as the refusal advises")

options = []
if "api" in sys.argv:
    for server in range(1, 6):
        config = f"{spare}/servers/{server}/server.toml"
        group.edit(config, rf"{group.net}\.{server}:", f"{group.net}.{100 + server}:")
        group.edit(config, r"data_dir = .*", f'data_dir = "{group.root}/copy{server}"')
        log = open(f"{group.root}/spare{server}.log", "w")
        env = {"RUNTIME_DIRECTORY": f"{group.root}/run{100 + server}"}
        group.servers[100 + server] = sp.Popen(
            [BINARY, "server", "--config", config], stdout=log, stderr=log, env=env
        )
    options = ["--api", ",".join(group.addresses(100 + it)[2] for it in range(1, 6))]
    wait_for("the spare machines", lambda: group.run("status", *options).stdout)
said = group.run_from(spare, *REHEARSE, *options)
group.kill(*[it for it in group.servers if it > 100])
if "no sign of being on copies" not in said.stderr:
    verdict(True, "the rehearsal was not refused")
if "api" in sys.argv:
    # Two processes have run as each server, after which nothing is promised.
    verdict(False, "the rehearsal was refused")
is_served = group.report("van", ["b"], patience=60)
verdict(not is_served, f"the running group serves its van: {is_served}")
