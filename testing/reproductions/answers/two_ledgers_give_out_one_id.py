"""Two copies of the authority's folder each enrol one of two names with one hash, offline. Both vehicles try to report
before either is registered. A query of one must not give the other's reports, and each must have a way into service."""

import os
import shutil
from pathlib import Path

from group import Group, is_refused, need, verdict

del os.environ["WRENFIELD_ONLY_LEDGER"]
group = Group([1] * 5).found()
own, copy = group.dir, shutil.copytree(group.dir, f"{group.root}/copy")
first, second, offline = "van-4275327", "van-20624869", ("--api", f"{group.net}.200:1")
for name, folder in (first, own), (second, copy):
    group.dir = folder
    group.must("enroll", name, *offline)
    if group.send(name, [name], via=1, patience=5):
        verdict(True, f"{name} was served, though its id was not known to be its own")

group.dir = own
group.must("enroll", "vouched", "--only-ledger", *offline)
need(group.send("vouched", ["hello"], via=1, patience=90), "a vehicle of the only ledger cannot report")
group.must("register")
need(group.send(first, [], via=1, patience=90), "a registered vehicle cannot report")
group.dir = copy
need(is_refused(group.run("register"), second), "both were registered")
need(not group.send(second, [], via=1, patience=90), "both were served")
ledger = Path(copy, "authority/vehicles.csv")
ledger.write_text("".join(it for it in ledger.read_text().splitlines(keepends=True) if second not in it))
shutil.rmtree(f"{copy}/vehicles/{second}")
group.must("enroll", second)
need(group.send(second, [second], via=1, patience=90), "the second cannot report under another id")
found = [group.must("query", name).split() for name in (first, second)]
verdict(found != [[first], [second]], f"their queries give {found}")
