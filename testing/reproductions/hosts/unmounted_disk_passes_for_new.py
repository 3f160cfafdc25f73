"""A server's disk is in /etc/fstab, and is not mounted. It must not begin afresh in the folder beneath."""

import os
import subprocess as sp

from group import Group, cannot_tell, is_refused, verdict

ISOLATED = ["unshare", "--map-root-user", "--mount"]
if sp.run([*ISOLATED, "true"], capture_output=True).returncode or not os.path.exists("/etc/fstab"):
    cannot_tell("it needs a mount namespace of its own, and an /etc/fstab to cover there")

group = Group([1] * 5)
os.mkdir(disk := group.data(1))
open(fstab := f"{group.root}/fstab", "w").write(f"none {disk} tmpfs nofail 0 0\n")


def start_after(mount):
    script = f'mount --bind {fstab} /etc/fstab && {mount} && exec timeout --preserve-status 10 "$@"'
    return lambda *flags: sp.run(
        [*ISOLATED, "sh", "-c", script, "sh", *group.server_command(1), *flags],
        capture_output=True,
        text=True,
    )


assert start_after(f"mount -t tmpfs none {disk}")("--check").returncode == 0
was_refused = is_refused(start_after("true")(), "not mounted")
verdict(not was_refused or os.listdir(disk), f"refused: {was_refused}; beneath it: {os.listdir(disk)}")
