"""A van is enrolled after a cold copy and after the backup of the authority's folder, and is then revoked. With no
archive, the operator gives its session id to `restore --disk --revoked`, which takes "one name or session id a
line". The van must stay revoked.

plain: no restore. A van is enrolled away from the group, and an admin runs `revoke SESSION --unregistered`.
control: the van is given by its name."""

import sys

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
if "plain" in sys.argv:
    admins = group.copy_folder("admins")
    said = group.must("enroll", "van", "--home", "s1", "--api", f"{group.net}.99:1")
    session = said.split("session ")[1][:16]
    word = "van" if "control" in sys.argv else session
    group.run_from(admins, "revoke", word)
    done = group.run_from(admins, "revoke", word, "--unregistered")
else:
    group.take_cold_copy()
    backup = group.copy_folder("backup")
    session = group.enroll("van")
    assert group.report("van", ["a"])
    group.must("revoke", session)
    assert not group.report("van", ["b"], patience=5)
    group.return_to_cold_copy()
    open(f"{group.root}/revoked", "w").write(("van" if "control" in sys.argv else session) + "\n")
    done = group.restore("--revoked", f"{group.root}/revoked", old_dir=backup)
    group.await_health()
is_saved = group.report("van", ["forged"], patience=10)
verdict(
    done.returncode != 0 or is_saved,
    f"the command exited {done.returncode}; the revoked van is acknowledged: {is_saved}; {group.query(session)}",
)
