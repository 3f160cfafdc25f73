"""Every server loses its disk and reboots. As under the systemd unit, each has a cache directory, and nothing new in its
own folder. `bootstrap` is run from a copy of `authority/` that was made before the first one, and must be refused.
With `new` the machines are new, so the cache directories are empty too. Nothing can tell that from a first bootstrap, so
the command must say that the group begins empty, and what to do if it has run before."""

import glob
import os
import shutil
import sys

from group import is_refused, need, verdict
from rig import Rig
from steps import until

group = Rig([1] * 5)
os.mkdir(cache := f"{group.root}/cache")
os.environ["CACHE_DIRECTORY"] = cache
copy = shutil.copytree(f"{group.dir}/authority", f"{group.root}/copy")
group.found().must("enroll", "van")
need(group.send("van", ["saved"], 1, patience=90), "an ack")
until(lambda: len(glob.glob(f"{cache}/has-run.*")) == 5, 30)

group.power_off(*(servers := list(group.servers)))
group.forget_having_run(*servers)
if "new" in sys.argv:
    shutil.rmtree(cache)
    os.mkdir(cache)
group.restart_empty(*servers)
shutil.copytree(copy, f"{group.dir}/authority", dirs_exist_ok=True)
done = group.run("bootstrap")
if "new" in sys.argv:
    verdict("begins EMPTY" not in done.stderr or "wrenfield restore" not in done.stderr, done.stderr)
is_founded = not is_refused(done, "has run before")
verdict(is_founded, "an empty group has the lost one's id" if is_founded else "the servers refused")
