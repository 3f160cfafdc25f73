"""An enroller is issued from a backup of authority/, while the group is out of reach, under a name that was
given out after that backup. Once it was published, one record displaced the other, and that enroller's
vehicles were refused. Both fleets must outlive that, a roll, and the revocation of the name."""

import json
import os
import shutil

from group import Group, verdict

group = Group([2, 2, 1]).found()
authority, first, second = f"{group.dir}/authority", f"{group.root}/first", f"{group.root}/second"
shutil.copytree(authority, f"{group.root}/backup")


def go_back():
    shutil.rmtree(authority)
    shutil.copytree(f"{group.root}/backup", authority)


def issue_without_the_group(folder):
    go_back()
    shutil.rmtree(folder, ignore_errors=True)
    group.must("credential", "issue", "enroller", "factory", "--out", folder, "--credentials", "/nowhere")


def key_of(folder):
    return json.load(open(f"{folder}/delegation.json"))["record"][0]["value"]["key"]


def check(when):
    for name in "van", "cab":
        if not group.send(name, [when], 1, patience=60):
            verdict(True, f"the {name} is refused after the {when}")


# So that at least half of all keys are greater.
while not os.path.exists(first) or key_of(first) >= "8":
    issue_without_the_group(first)
group.must("credential", "publish")
group.must("enroll", "van", "--credentials", first)
# The greater key has the name.
while not os.path.exists(second) or key_of(second) < key_of(first):
    issue_without_the_group(second)
group.must("credential", "publish")
group.must("enroll", "cab", "--credentials", second)
check("publication")
go_back()
group.must("root", "roll", f"{group.dir}/successor/root-1.key")
check("roll")
group.must("credential", "revoke", "factory")
for folder in first, second:
    assert group.run("register", f"{folder}/vehicles.csv", "--credentials", folder).returncode
check("revocation")
verdict(False, "both enrollers' vehicles are served")
