"""The root key is lost, so `root roll` is run on a backup of authority/, as docs/access.md allows. The
backup was made before an enroller was issued. The roll exits 0 without asking, and drops that enroller's
record: every vehicle that it enrolled is refused from then on, though each is registered. `status` is
healthy, and neither `register` nor `credential publish` brings them back.

The control is a vehicle that the root enrolled, also after the backup. With CURRENT=1 the folder is up to
date, and both go on."""

import json
import os
import shutil
import sys

from group import Group, verdict

group = Group([2, 2, 1]).found()
authority, factory = f"{group.dir}/authority", f"{group.dir}/credentials/factory.enroller"
shutil.copytree(authority, f"{group.root}/backup")
group.must("credential", "issue", "enroller", "factory")
group.must("enroll", "van", "--credentials", factory)
group.must("enroll", "control")
if not all(group.send(name, ["before"], 1) for name in ("van", "control")):
    sys.exit("set-up failed: a vehicle cannot report")

if not os.environ.get("CURRENT"):
    shutil.rmtree(authority)
    shutil.copytree(f"{group.root}/backup", authority)
os.remove(f"{authority}/root.key")
roll = group.run("root", "roll", f"{group.dir}/successor/root-1.key")
print(
    f"root roll exits {roll.returncode}:",
    *[line for line in roll.stdout.splitlines() if "record" in line],
    roll.stderr.strip(),
)
if not group.send("control", ["after"], 1):
    sys.exit("set-up failed: the control cannot report")

is_served = group.send("van", ["after"], 1, patience=15)
if not is_served:
    json.dump(json.load(open(f"{factory}/delegation.json"))["record"], open(f"{group.root}/record.json", "w"))
    for remedy in (
        ("register", f"{factory}/vehicles.csv"),
        ("credential", "publish", f"{group.root}/record.json"),
    ):
        done = group.run(*remedy)
        print(
            f"{remedy[:-1]}: {(done.stdout + done.stderr).strip()}; the van is served: {group.send('van', [], 1, patience=8)}"
        )
verdict(
    not is_served,
    f"the enroller's vehicle is {'served' if is_served else 'refused'}, and status says {group.status().get('condition')}",
)
