"""A name is blocked, and then enrolled while the group is out of reach. `register` is the first that can tell, so it must
not say that all is well. It must register the rest, and the way on that it names must work."""

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.must("revoke", "ghost", "--unregistered")
group.stop()
group.enroll("ghost"), group.enroll("van")
group.start(*range(1, 6))
group.await_health()
done = group.run("register")
if not done.returncode or "blocked ghost" not in done.stderr:
    verdict(True, f"`register` exits {done.returncode}, and says {done.stdout + done.stderr!r}")
assert "van" in group.must("vehicles")
group.must("register")  # The block may have been meant.
group.must("enroll", "ghost", "--replace")
group.must("register")
works = group.report("ghost", ["a"], patience=90)
verdict(not works, f"`register` failed, and after --replace the vehicle reports: {works}")
