"""Two copies of the authority's folder each enrol one of two names with one hash, offline. Both vehicles report before
either is registered. A query of one must not give the other's reports."""

import shutil

from group import Group, verdict

group = Group([1] * 5).found()
own = group.dir
for name, folder in ("van-4275327", own), ("van-20624869", shutil.copytree(own, f"{group.root}/copy")):
    group.dir = folder
    group.must("enroll", name, "--api", f"{group.net}.200:1")
    assert group.send(name, [name], via=1, patience=90) or folder != own
group.dir = own
found = group.must("query", "van-4275327").split()
verdict(found != ["van-4275327"], f"a query of van-4275327 gives the reports of {found}")
