"""A provisioner adds a server, so the authority's folder lacks it. `restore` without --plan, which uses "the old
addresses", must not found a group without that server in silence. The way on that it names must work."""

import os
import shutil

from group import verdict
from restore_rig import Fleet

old = Fleet([1] * 5).found().with_archive()
old.must("credential", "issue", "provisioner", "ops")
shutil.copytree(f"{old.dir}/authority", f"{old.root}/safe/authority")
listen = old.addresses(6)
old.must(
    "add",
    "--site",
    "s1",
    "--listen",
    ",".join(listen),
    "--provisioner",
    f"{old.dir}/credentials/ops.provisioner",
)
old.tune(6), old.start(6)
old.with_archive().await_backups()
old.lose_every_disk()

new = f"{old.root}/new"
restore = ["restore", "--old-dir", f"{old.root}/safe", "--from", old.lake, "--despite-running", "--yes"]
done = old.run_from(new, *restore)
if done.returncode:
    assert listen[2] in done.stderr and "--plan" in done.stderr
    plan = shutil.copy(f"{old.root}/safe/authority/plan.toml", f"{old.root}/whole.toml")
    with open(plan, "a") as file:
        file.write('[[server]]\nsite = "s1"\n')
        file.write('listen = {{ vehicles = "{}", peers = "{}", api = "{}" }}\n'.format(*listen))
    assert old.run_from(new, *restore, "--plan", plan).returncode == 0
count = len(os.listdir(f"{new}/servers"))
verdict(count != 6, f"the new group has {count} of 6 servers")
