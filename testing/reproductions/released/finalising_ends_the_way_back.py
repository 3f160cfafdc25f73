"""Follows docs/upgrading.md on a group of the previous release. Any server can go back until the upgrade is
finalised. After that the old binary is refused by name and changes nothing, and earlier copies still restore.

The arguments name the release that founded the group, and the one that it runs. Each is 0.3.0 by default."""

import glob
import os
import shutil
import subprocess as sp
import sys
from pathlib import Path

from group import BINARY, verdict
from previous_release import BESIDE_TODAYS, previous
from restore_rig import Fleet, wait_for

FOUNDER, OLD = (previous(release=it) for it in [*sys.argv[1:], BESIDE_TODAYS[0], BESIDE_TODAYS[0]][:2])


def install(binary, *servers):
    for server in servers:
        group.must("safe-to", "stop", "--wait", "--config", group.config(server))
        group.servers[server].terminate()
        assert group.servers[server].wait() == 0
        group.installed[server] = binary
        group.start(server)
        group.await_health()
        report()


def report():
    sent.append(f"report-{len(sent)}")
    assert group.send("van", sent[-1:], 3, patience=60)


def await_advice(*words):
    advice = lambda: group.status().get("advice", [])
    wait_for(f"advice with {words}", lambda: any(all(it in line for it in words) for line in advice()))


def cannot_finalise(reason):
    done = group.run("upgrade", "--finalise")
    assert done.returncode == 1 and "nothing was changed" in done.stderr and reason in done.stderr, done


def files():
    folders = group.dir, group.data(1)
    return {path: path.read_bytes() for it in folders for path in Path(it).rglob("*") if path.is_file()}


def old_binary_is_refused(reason, *args):
    before = files()
    done = sp.run([OLD, "--dir", group.dir, *args], capture_output=True, text=True, timeout=60)
    assert done.returncode and reason in done.stderr, done
    assert files() == before


group, sent = Fleet([1] * 5, binary=FOUNDER).found(), []
group.enroll("van")
if FOUNDER != OLD:
    report()
    group.install(OLD)
    group.await_health()
    group.must("upgrade", "--finalise")
group.must("credential", "issue", "reader", "partner")
partner = shutil.copytree(f"{group.dir}/credentials/partner.reader", f"{group.root}/partner")
group.take_cold_copy()
group.binary, group.installed = BINARY, dict.fromkeys(group.servers, OLD)
# As on machines of their own, the servers' folders are out of the operator's reach.
elsewhere = shutil.copytree(f"{group.dir}/servers", f"{group.root}/servers")
group.config = lambda server: f"{elsewhere}/{server}/server.toml"

install(BINARY, 1, 2, 3, 4)
await_advice("previous release runs on server 5")
cannot_finalise("previous release runs on server 5")
install(BINARY, 5)
await_advice("wrenfield upgrade --finalise")
group.kill(2)
cannot_finalise("which release runs on server 2")
group.start(2)
install(OLD, 1, 2, 3, 4, 5)
install(BINARY, 1, 2, 3, 4, 5)

for _ in range(2):
    assert "nothing is left to do" in group.must("upgrade", "--finalise")
assert not any("upgrade" in line for line in group.status()["advice"])
report()
query = [OLD, "query", "van", "--credentials", partner, "--api", f"{group.net}.2:27102"]
read = sp.run(query, capture_output=True, text=True, timeout=120)
assert read.returncode == 0 and all(it in read.stdout for it in sent), read
group.kill(1)
old_binary_is_refused("is in format 6", "server", "--config", group.config(1))
old_binary_is_refused("its format is 27", "enroll", "another")

# An empty disk has nothing by which to refuse it.
shutil.rmtree(group.data(1))
group.installed[1] = OLD
group.start(1)
await_advice("previous release cannot take part", "server 1")
report()
group.kill(1)
group.installed[1] = BINARY
group.start(1)
group.await_health()
assert group.query("van") == (sent, 0)

group.return_to_cold_copy()
del group.config
group.must_restore("--revoked", "/dev/null")
group.await_health()
assert "nothing is left to do" in group.must("upgrade", "--finalise")
assert all(glob.glob(os.path.join(group.data(it), "wrenfield-v6.*")) for it in group.servers)
group.enroll("later")
assert group.report("later", ["restored"], patience=60) and group.query("later") == (["restored"], 0)
verdict(False, "servers went back until the upgrade was finalised, and the old binary was refused after that")
