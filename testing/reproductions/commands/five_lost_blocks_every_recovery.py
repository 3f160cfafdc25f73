"""Ten sites, of which five neighbours are lost for good. Shards 0 to 2 have lost all five replicas. Shard
4 has two sound ones left, which is what `unsafe-recover` is for, but that refuses whichever servers it is
given. Control: --four, which loses four sites."""

import sys

from group import verdict
from https import call
from restore_rig import Fleet

lost = range(2, 6) if "--four" in sys.argv else range(1, 6)
group = Fleet([1] * 10).found().with_archive()
shard, given_up = 4, 3
if "wide" in sys.argv:
    shards = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]["shards"]
    holders = [set(shards[str(it)]["placement"]["holders"]) for it in range(10)]
    lost, given_up = holders[0], holders.count(holders[0])
    shard = next(it for it in range(10) if len(holders[it] & lost) in (3, 4))
group.enroll("van", f"s{shard + 1}")
assert group.report("van", ["a", "b"])
group.await_archived()
group.power_off(*lost)
for named in (lost, [3, 4, 5]):
    done = group.run("unsafe-recover", *named, "--yes", timeout=60)
    print("unsafe-recover", *named, "->", done.returncode, done.stderr.strip()[-200:])
    if done.returncode != 1:
        break
works = group.report("van", ["c"], patience=15) and group.query("van")[0] == ["a", "b", "c"]
rekey = group.run("rekey", timeout=15).returncode
if works and "--four" not in sys.argv:
    # Nothing else waits for the shards that were given up, and a read of what they have lost is refused.
    for line in "enroll cab --home s9", "register", "revoke rogue --unregistered", "rekey --fresh", "compact":
        group.must(*line.split())
    assert group.report("cab", ["a"])
    assert "--skip-lost" in group.run("export", f"{group.root}/all.parquet").stderr
    group.must("status", "--wait")
    # Those shards have leaders again, so an alert may wait for all ten.
    lines = call(
        group, 9 if 9 in group.servers else max(group.servers), "admin", "GET", "/metrics", timeout=60
    )[1].splitlines()
    gauges = dict(line.rsplit(" ", 1) for line in lines if line.startswith("wrenfield_shards"))
    assert int(gauges["wrenfield_shards"]) == 10 and int(gauges["wrenfield_shards_given_up"]) == given_up, (
        gauges
    )
    group.must("export", "--skip-lost", f"{group.root}/rest.parquet")
verdict(
    not works or rekey != 0,
    f"the shard with two sound replicas {'works' if works else 'cannot be brought back'}; `rekey` ended with {rekey} (124: never)",
)
