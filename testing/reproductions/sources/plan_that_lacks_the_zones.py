"""Sites are put in three zones with `wrenfield placement`, which changes no folder. A server is then added, so a restore
demands an edited copy of the folder's plan. The new group must still outlast the loss of a zone.

Control: the copy of the folder is from after the `add`, so no plan is asked for."""

import shutil
import sys

from group import verdict
from sources_rig import CONTROL, Group, say

ZONES = {"a": (1, 2, 3), "b": (4, 5), "c": (6, 7)}
group = Group([1] * 7).found().with_archive("1s")
group.enroll("van")
folder = group.copy_folder("safe")
say(
    group,
    "placement",
    *(f"--zone={zone}={','.join(f's{it}' for it in sites)}" for zone, sites in ZONES.items()),
).check_returncode()
group.add("s7")
if CONTROL:
    folder = group.copy_folder("later")
group.await_health()
group.await_backups()
plan = shutil.copy(f"{folder}/authority/plan.toml", f"{group.root}/new-plan.toml")
vehicles, peers, api = group.addresses(8)
open(plan, "a").write(
    f'\n[[server]]\nsite = "s7"\nlisten = {{ vehicles = "{vehicles}", peers = "{peers}", api = "{api}" }}\n'
)
done = group.restore(disks=[], old_dir=folder)
if done.returncode and "--plan" in done.stderr:
    done = group.restore("--plan", plan, disks=[], old_dir=folder)
if done.returncode:
    if "zone" in done.stderr:
        verdict(False, "the restore refuses a plan that lacks the zones")
    sys.exit("set-up failed: the restore")
say(group, "placement")
group.report("van", ["before"]) or sys.exit("set-up failed: the new group does not serve")
group.kill(*ZONES["a"])
is_served = group.report("van", ["after"], patience=30)
verdict(
    not is_served,
    f"with one zone of three down, the restored group {'goes on' if is_served else 'acknowledges nothing of the van'}",
)
