"""Three servers get new keys after a cold copy and a copy of the folder, so only the backups know of that. The
machines then go back whole. `restore --in-place` must refuse, and what it prescribes must work.

latest: the servers are given their latest keys. issue: they are given new ones, from the copy of the folder.
admin: as `latest`, but the key of the command itself has been replaced too.
"""

import shutil
import subprocess as sp
import sys

from group import BINARY, verdict
from restore_rig import Fleet


def from_the_copy(*args):
    line = ["timeout", "90", BINARY, "--dir", old, *map(str, args), "--yes"]
    done = sp.run(line, capture_output=True, text=True)
    print("$", *args, "->", done.returncode, f"\n{done.stdout}{done.stderr}", flush=True)
    return done


def restart_with_key_in(folder, server):
    group.kill(server)
    for name in "key.pem", "cert.pem":
        shutil.copy(f"{folder}/servers/{server}/{name}", f"{group.dir}/servers/{server}/{name}")
    group.start(server)


group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a"])
group.take_cold_copy()
old = shutil.copytree(group.dir, f"{group.root}/old")
for server in 1, 2, 3:
    group.must("credential", "issue", "server", server, "--yes")
    group.kill(server)
    group.start(server)
    group.await_health()
if "admin" in sys.argv:
    group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
group.await_backups()
latest = shutil.copytree(f"{group.dir}/servers", f"{group.root}/latest/servers").removesuffix("/servers")
for server in 1, 2, 3:
    restart_with_key_in(old, server)
shutil.copytree(f"{old}/admin", f"{group.dir}/admin", dirs_exist_ok=True)
group.return_to_cold_copy()

restore = ["restore", "--in-place"]
first = from_the_copy(*restore)
if "admin" in sys.argv:
    if "credential issue admin NAME" not in first.stderr or "not changed" not in first.stderr:
        verdict(True, f"`restore` did not refuse its own key, and ended with {first.returncode}")
    assert not from_the_copy("credential", "issue", "admin", "new", "--out", f"{old}/new").returncode
    restore += ["--credentials", f"{old}/new"]
    first = from_the_copy(*restore)
if "keys that servers 1" not in first.stderr or "Nothing was changed" not in first.stderr:
    verdict(True, f"`restore` did not refuse, and ended with {first.returncode} (124: never)")
for server in 1, 2, 3:
    if "issue" in sys.argv:
        assert not from_the_copy("credential", "issue", "server", server).returncode
    restart_with_key_in(old if "issue" in sys.argv else latest, server)
second = from_the_copy(*restore)
works = not second.returncode and group.report("van", ["b"], patience=60)
verdict(not works, f"it refused, and then ended with {second.returncode}; the van is acknowledged: {works}")
