"""P604: a restore repeats what `endings.jsonl` has.

Region `us` has no store, so the list is all that keeps its endings, and `revoke` succeeds on the strength of it. Every disk is lost,
and the group is restored from the store of `eu` and that list. The revoked van and a replaced tracker must still be refused.

With `new-site` there is no archive. The vans' site was added after the disks were copied.
With --control a source has their shard, as it was before they were enrolled."""

import glob
import os
import shutil
import sys
from types import SimpleNamespace

from group import need, verdict, wait_for
from steps import CONTROL, say
from stores_rig import Fleet, Restored

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.


def end_two_keys(home):
    for van in "stolen", "replaced", "sound":
        group.enroll(van, home)
        need(group.report(van, ["before"]), "acks")
    shutil.copytree(f"{group.dir}/vehicles", f"{group.root}/thief/vehicles")
    group.must("revoke", "stolen")
    group.must("enroll", "replaced", "--replace")
    listed = open(f"{group.dir}/endings.jsonl").read()
    need('"stolen"' in listed and '"replaced"' in listed, "the list lacks them")


def copy_disks():
    group.take_cold_copy()
    return glob.glob(f"{group.root}/copy*")


if "new-site" in sys.argv:
    group = Fleet().found()
    disks = [] if CONTROL else copy_disks()
    group.count += 1
    group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
    group.tune(6), group.start(6)
    group.must("add", "--resume", 6)
    group.await_health()
    disks = disks or copy_disks()
    end_two_keys("s6")
    group.must_restore("--revoked", os.devnull, disks=disks)
    new = group
else:
    shape = {"sites": [2, 2, 1] * 2, "regions": ["eu"] * 3 + ["us"] * 3}
    group = Fleet(**shape).found()
    os.mkdir(eu := f"{group.root}/eu"), os.mkdir(us := f"{group.root}/us")
    group.must("archive", "set", eu, "--region", "eu")
    disks = ["--disk", *copy_disks(), "--to", f"us={us}", "--revoked", os.devnull] if CONTROL else []
    end_two_keys("s4")
    wait_for("backups", lambda: len(glob.glob(f"{eu}/group-*/backups/*/*")) >= 3)
    group.power_off(*group.servers)
    new = Restored(group, eu, **shape, options=(*disks, "--yes"))
    print(new.said.stdout, new.said.stderr)
    new.found()

thief = SimpleNamespace(dir=f"{group.root}/thief")
need(new.report("sound", ["after"], home=thief), "the sound van is not served")
served = [van for van in ("stolen", "replaced") if new.report(van, ["a thief's"], home=thief, patience=10)]
say(new, "unsafe-recover", "--repeat-endings")
verdict(served, f"the restored group acknowledges these ended keys: {served}")
