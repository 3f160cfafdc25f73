"""An enroller enrols a vehicle, and the root key gives it a new one. `register` from the enroller's list must still be
safe to repeat, and must leave the new key in force. A name that really was enrolled twice must still fail it, and so must
a list with a new key that the group has lost."""

import shutil

from group import Group, is_refused, verdict

group = Group([1] * 5).found()
factory = ["--credentials", f"{group.root}/factory"]
group.must("credential", "issue", "enroller", "factory", "--out", factory[1])
copy = shutil.copytree(group.dir, f"{group.root}/copy")
group.must("enroll", "van", *factory)
group.must("enroll", "van", "--replace")
if is_refused(done := group.run("register", *factory), "enrolled twice"):
    verdict(True, "`register` fails, and says that the van's name was enrolled twice")
assert "new keys" in done.stderr and group.send("van", ["a"], via=1, patience=90)

name, session, *_ = open(f"{group.dir}/authority/vehicles.csv").readlines()[-1].split(",")
open(later := f"{group.root}/later.csv", "w").write(f"{name},{session},{'09' * 32},2\n")
if not is_refused(group.run("register", later), "another key"):
    verdict(True, "`register` takes a key that the group has lost for an earlier one")

group.must("enroll", "twin")
group.dir = copy
group.must("enroll", "twin", "--api", f"{group.net}.200:1")
verdict(
    not is_refused(group.run("register"), "enrolled twice"), "only a name that was enrolled twice fails it"
)
