"""Two of the control group's voters are down while it moves, and the other three are then lost for good.
There is no archive. `unsafe-recover` refuses, and nothing else can bring the control group back."""

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([1] * 12).found()


def holders(server):
    directory = call(group, server, "admin", "GET", "/v1/directory")[1]
    return set(directory["layout"]["control"]["holders"])


group.enroll("van", "s12")
assert group.report("van", ["a"])
*away, drained = sorted(holders(1))[:3]
group.power_off(*away)
# Some shard may need a server that is away, so this need not end.
group.run("drain", drained, timeout=10)
wait_for("the move to settle", lambda: drained not in holders(drained))
lost = sorted(holders(drained) - set(away))
assert len(lost) == 3 and drained not in lost, lost
print("away", away, "drained", drained, "lost", lost)
group.power_off(*lost)
group.start(*away)

command = ["unsafe-recover", *lost, "--server", away[0]]
wait_for("all to agree", lambda: any(it in group.run(*command).stderr for it in ("--yes", "no replica left")))
done = group.run(*command, "--yes")
print(done.stdout, done.stderr)
if done.returncode == 0:
    group.must("remove", drained)
    group.kill(drained)
    group.add("s1")
    group.must("rekey", "--fresh")
    group.power_off(*(running := list(group.servers)))
    group.start(*running)
    group.await_health()
    group.enroll("cab", "s12")
    assert group.report("cab", ["a"]) and group.report("van", ["b"])
    assert group.query("van")[0] == ["a", "b"]
verdict(done.returncode != 0, f"`unsafe-recover` ended with {done.returncode} (124: never)")
