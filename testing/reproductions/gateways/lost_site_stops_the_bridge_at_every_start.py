"""A site is added, and the bridge publishes a command for a van there. The group is then restored from disks and a copy
of its folder that are from before that site. The bridge must go on with its other vehicles."""

import os
import shutil
import subprocess as sp
import time

from group import Group, need, verdict, wait_for
from mqtt import Broker

FLAGS = "--commands", "fleet/+/command", "--results", "fleet/+/result"
group = Group([2, 2, 1]).found()
broker = Broker(group, "van")
group.must("credential", "issue", "sender", "dispatch")
group.kill(*group.servers)
disks = [shutil.copytree(group.data(it), f"{group.root}/copy{it}") for it in range(1, 6)]
earlier_folder = shutil.copytree(group.dir, f"{group.root}/earlier")
group.start(*range(1, 6))
group.await_health()

group.count += 1
place = "--site", "s4", "--location", "4,0", "--listen", ",".join(group.addresses(6))
adding = sp.Popen(group.command("add", *place), stdout=sp.DEVNULL)
wait_for("the new server's folder", lambda: os.path.exists(group.config(6)))
time.sleep(1)
group.tune(6)
group.start(6)
need(adding.wait(120) == 0, "the site was not added")
group.await_health()
group.must("enroll", "newcomer", "--home", "s4", "--gateway", "depot")
group.must("command", "send", "newcomer", "--payload", "hello")
bridge = broker.bridge("fleet/+/reports", *FLAGS)
wait_for("the command to be published", lambda: broker.retained("fleet/newcomer/command"))
bridge.terminate()
bridge.wait()

group.must_restore("--revoked", os.devnull, disks=disks, old_dir=earlier_folder)
shutil.copytree(f"{group.former}/group/credentials", f"{group.dir}/credentials", dirs_exist_ok=True)
shutil.copy(f"{group.dir}/admin/group.id", f"{group.dir}/credentials/depot.gateway")
bridge = broker.bridge("fleet/+/reports", *FLAGS)
wait_for("its first call", lambda: bridge.poll() or not broker.retained("fleet/newcomer/command"))
broker.publish("fleet/van/reports", "hello")
wait_for("the van's report", lambda: bridge.poll() or "hello" in group.run("query", "van").stdout)
verdict(bridge.poll(), f"the bridge's exit is {bridge.poll()}")
