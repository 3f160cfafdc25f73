"""Every server is lost, and so is a shard's last tail. The restore must name that loss, and not advise deleting its sources.
With every tail in place it must name none."""

import glob
import os

from erasure_rig import count_in, secrets, send
from group import copy_live_store, need, verdict
from restore_rig import Fleet, Restored
from tails_rig import await_tails, with_quick_tails

group = with_quick_tails(Fleet([1] * 5), 1).found().with_archive("1day")
group.enroll("van")
for _ in range(2):
    last = send(group, "van", secrets(5))
    await_tails(group)
group.lose_every_disk()
whole = copy_live_store(group.lake, f"{group.root}/whole")
tails = glob.glob(f"{group.lake}/group-{group.id}/tails/0/*.tail")
for path in need([it for it in tails if count_in(open(it, "rb").read(), last)], "a last tail"):
    os.remove(path)
    os.remove(path.replace(".tail", ".voucher"))


def said_by(new):
    need(new.said.returncode == 0, new.said.stderr)
    print(new.said.stdout, new.said.stderr)
    return new.said.stdout + new.said.stderr


copy = group.copy_folder("copy")
short = said_by(Restored(group))
group.dir, group.lake = copy, whole
control = said_by(Restored(group, first=11))
named = ["would lack reports that they are known to have saved" in it for it in (short, control)]
advised = ["wipe the old disks" in it for it in (short, control)]
verdict((named, advised) != ([True, False], [False, True]), f"named: {named}; deletion advised: {advised}")
