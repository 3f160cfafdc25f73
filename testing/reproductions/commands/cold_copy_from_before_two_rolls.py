"""The root is replaced whole, once or twice, after a cold copy, and the machines then go back whole. Following the
errors of `restore --in-place` must open the group.

stale: the folder goes back too. two: there were two rolls. disks: only the data directories go back."""

import shutil
import sys
import time

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a"])
group.take_cold_copy()
old, keys = group.copy_folder("old"), f"{group.dir}/successor"
rolls = [1, 2] if "two" in sys.argv else [1]
for n in rolls:
    group.must("root", "roll", f"{keys}/root-{n}.key")
    group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
    group.must("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")
    for server in range(1, 6):
        group.must("credential", "issue", "server", server, "--yes")
        group.kill(server)
        group.start(server)
        group.await_health()
    group.must("root", "retire")
assert group.report("van", ["b"])
group.await_backups()
new = group.copy_folder("new")
group.lose_every_disk()
if "disks" not in sys.argv:
    shutil.rmtree(f"{group.dir}/servers")
    shutil.copytree(f"{old}/servers", f"{group.dir}/servers")
for server in range(1, 6):
    shutil.copytree(f"{group.root}/copy{server}", group.data(server))
group.start(1, 2, 3, 4, 5)
time.sleep(4)
folder, options = old if "stale" in sys.argv else new, []
machines = group.dir


def run(*args):
    return group.run_from(folder, *args, *options, "--yes", timeout=45)


for step in range(12):
    done = run("restore", "--in-place")
    if not done.returncode:
        break
    elif "root roll" in done.stderr:
        n = rolls.pop(0) if rolls else n
        run("root", "roll", f"{keys}/root-{n}.key", "--next", f"{keys}/root-{n + 1}.key")
    elif "root.pem" in done.stderr:
        for server in range(1, 6):
            group.kill(server)
            shutil.copy(f"{folder}/servers/{server}/root.pem", f"{machines}/servers/{server}/root.pem")
            group.start(server)
    elif "credential issue admin" in done.stderr:
        if not run("credential", "issue", "admin", f"a{step}", "--out", f"{folder}/a{step}").returncode:
            options = ["--credentials", f"{folder}/a{step}"]
    else:
        for server in range(1, 6):
            run("credential", "issue", "server", server)
            group.kill(server)
            for name in "key.pem", "cert.pem":
                shutil.copy(f"{folder}/servers/{server}/{name}", f"{machines}/servers/{server}/{name}")
            group.start(server)
works = not done.returncode and group.report("van", ["c"], patience=40)
verdict(not works, f"`restore` ended with {done.returncode} at step {step}; the van is acknowledged: {works}")
