"""`register` registers a vehicle whose name is blocked, and what it then says is lost, as when it is killed. Run again,
it must tell of the block for as long as that lasts."""

import subprocess as sp

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.must("revoke", "ghost", "--unregistered")
group.stop()
group.enroll("ghost"), group.enroll("van")
group.start(*range(1, 6))
group.await_health()
sp.run(group.command("register"), stdout=sp.DEVNULL, stderr=sp.DEVNULL, timeout=120)
assert "van" in group.must("vehicles")
again = group.run("register").stderr
group.must("enroll", "ghost", "--replace")
ended = group.run("register").stderr
verdict(
    "blocked ghost" not in again or "blocked" in ended,
    f"run again, `register` says {again!r}, and after --replace {ended!r}",
)
