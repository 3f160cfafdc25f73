"""`enroll --replace` exits 1 while the store is away, though the new tracker works. The repeat, once
the store is back, ends that tracker's key without a question. With --control `confirm` is run instead."""

import glob
import os
import shutil

from group import verdict
from restore_rig import Fleet
from steps import CONTROL, need, say

g = Fleet([2, 2, 1]).found().with_archive()
g.must("enroll", "van")
os.rename(g.lake, f"{g.lake}.away")
need(say(g, "enroll", "van", "--replace").returncode == 1, "the replacement did not fail")
os.mkdir(f"{g.root}/tracker")
tracker = shutil.copy(glob.glob(f"{g.dir}/vehicles/van/*.json")[0], f"{g.root}/tracker")
send = lambda: (
    say(
        g, "send", "--credentials", tracker, "--to", g.addresses(1)[0], "--patience", 10, input="a\n"
    ).returncode
)
need(send() == 0, "the new tracker does not work")
shutil.rmtree(g.lake, ignore_errors=True)
os.rename(f"{g.lake}.away", g.lake)
say(g, *(["confirm", "van"] if CONTROL else ["enroll", "van", "--replace"]))
verdict(failed := send(), f"the fitted tracker is {'shut out' if failed else 'acknowledged'}")
