"""A vehicle reports unregistered, as one of an earlier release may. Another folder enrols a name with the same hash,
offline. `register` must refuse that one, and take the first."""

import os
import shutil

from group import Group, is_refused, need, verdict

del os.environ["WRENFIELD_ONLY_LEDGER"]
group = Group([1] * 5).found()
own, copy = group.dir, shutil.copytree(group.dir, f"{group.root}/copy")
first, second, offline = "van-4275327", "van-20624869", ("--api", f"{group.net}.200:1")
group.must("enroll", first, "--only-ledger", *offline)
need(group.send(first, [first], via=1, patience=90), "the first cannot report")
group.dir = copy
for name in second, "cab":
    group.must("enroll", name, *offline)
for flags in [], ["--over-revoked"]:
    if not is_refused(group.run("register", *flags), second):
        verdict(True, f"{second} was registered, and has the reports {group.must('query', second).split()}")
need(group.send("cab", ["hello"], via=1, patience=90), "the rest were not registered")
group.dir = own
group.must("register")
need(group.send(first, ["again"], via=1, patience=90), "the first has lost its session")
saved = group.must("query", first).split()
verdict(saved != [first, "again"], f"the first has {saved}")
