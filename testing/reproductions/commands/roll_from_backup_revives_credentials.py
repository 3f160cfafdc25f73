"""After a backup of authority/ is made, an admin's credential is issued and revoked, and the reader's key
is replaced. Then the root key is lost, and `root roll` is run on the backup, as docs/access.md allows.
It exits 0 without asking. The revoked admin and the reader's old key work again, `credential list` does
not show the admin, and `credential revoke` does not know it. With CURRENT=1 the folder is up to date, as a
control."""

import os
import shutil
import sys
import time

from group import Group, verdict

group = Group([2, 2, 1]).found()
authority, ended = (
    f"{group.dir}/authority",
    {"revoked admin": f"{group.dir}/credentials/leaked.admin", "replaced reader": f"{group.root}/old-reader"},
)
group.must("enroll", "van")
group.send("van", ["where the van is"], 1)
shutil.copytree(authority, f"{group.root}/backup")
group.must("credential", "issue", "admin", "leaked")
group.must("credential", "revoke", "leaked")
shutil.copytree(f"{group.dir}/reader", ended["replaced reader"])
group.must("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")


def working():
    return [
        name
        for name, folder in ended.items()
        if group.run("query", "van", "--credentials", folder).returncode == 0
    ]


if working():
    sys.exit("set-up failed: they were never refused")
if not os.environ.get("CURRENT"):
    shutil.rmtree(authority)
    shutil.copytree(f"{group.root}/backup", authority)
os.remove(f"{authority}/root.key")
roll = group.run("root", "roll", f"{group.dir}/successor/root-1.key")
print(
    f"root roll exits {roll.returncode}",
    *[line for line in roll.stdout.splitlines() if "record" in line],
    roll.stderr.strip(),
    sep="\n",
)
time.sleep(3)
if revived := working():
    print(
        "the revoked admin revokes a vehicle:",
        group.run("revoke", "van", "--credentials", ended["revoked admin"]).stdout.strip(),
    )
    print("revoking it again:", group.run("credential", "revoke", "leaked").stderr.strip())
verdict(revived, f"credentials that had been ended and now read reports: {revived}")
