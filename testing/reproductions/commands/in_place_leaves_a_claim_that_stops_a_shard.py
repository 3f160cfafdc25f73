"""Four sites are added after a cold copy. The group goes back to the copy, and the operator repeats each
`add`, as the guide says. All is healthy, and vehicles report. But the authority's folder now has two
confirmed claims for each of those prefixes, and a later `root roll` publishes both. Each shard whose lost
claim has the lower random number then stops, so 15 runs in 16 show it. Control: --no-copy, in which the
sites are added once. --cures then tries what an operator might."""

import sys
import time

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place()


def give_a_shard(server):
    wait_for("`add --resume`", lambda: group.run("add", "--resume", server).returncode == 0)


SITES = range(6, 10)
group = Fleet([1] * 5).found()
group.take_cold_copy()
for n in SITES:
    group.must("add", "--site", f"s{n}", "--location", f"{n},0", "--listen", ",".join(group.addresses(n)))
    group.tune(n), group.start(n)
    give_a_shard(n)
if "--no-copy" not in sys.argv:
    group.return_to_cold_copy()
    group.must("restore", "--in-place", "--revoked", "/dev/null", "--yes")
    group.start(*SITES)
    for n in SITES:
        give_a_shard(n)
group.await_health()
for n in SITES:
    group.enroll(f"van{n}", f"s{n}")
    assert group.report(f"van{n}", ["saved"])

done = group.run("root", "roll", f"{group.dir}/successor/root-1.key", timeout=30)
print("root roll ->", done.returncode, done.stdout, done.stderr)
time.sleep(10)
group.show("afterwards")
works = lambda n: group.report(f"van{n}", ["more"], patience=5) and group.query(f"van{n}")[0][:1] == ["saved"]
stopped = [n for n in SITES if not works(n)]
if stopped and "--cures" in sys.argv:
    for cure in (["add", "--resume", stopped[0]], ["recover"], ["rekey", "--fresh"]):
        done = group.run(*cure, timeout=20)
        print(*cure, "->", done.returncode, done.stdout, done.stderr, "works:", works(stopped[0]))
verdict(
    stopped, f"{len(stopped)} of 4 added shards neither take reports nor give those that they acknowledged"
)
