"""A name is blocked, and then enrolled. The group saves none of that vehicle's reports, so `enroll` must not
say that all is well. The way on that it names must work."""

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
factory = f"{group.root}/factory"
group.must("credential", "issue", "enroller", "factory", "--out", factory)
for name, options in ("ghost", []), ("shade", ["--credentials", factory]):
    group.must("revoke", name, "--unregistered")
    done = group.run("enroll", name, *options)
    print(done.stdout, done.stderr)
    if not done.returncode or f"blocked {name}" not in done.stderr:
        verdict(True, f"`enroll {name}` exits {done.returncode}, and does not say that it is blocked")
    group.must("enroll", name, "--replace")
works = all(group.report(name, ["a"], patience=90) for name in ("ghost", "shade"))
verdict(not works, f"`enroll` failed, and after --replace the vehicles report: {works}")
