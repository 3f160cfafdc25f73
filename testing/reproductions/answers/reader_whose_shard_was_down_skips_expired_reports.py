"""A shard is down for the whole of a follower's first run. Reports that come after that then expire. The next run must say
"expired unread"."""

from itertools import combinations
from pathlib import Path

from erasure_rig import until
from group import is_refused, need, verdict
from readers_rig import follow
from restore_rig import Fleet

g = Fleet([3, 3, 3]).found()
shard_of = {f"van-{nth}": int(g.enroll(f"van-{nth}")[:4], 16) for nth in range(12)}
status = g.status()
control, voters = (
    set(status["control"]["voters"]),
    {it["id"]["shard"]: it["voters"] for it in status["shards"]},
)
choices = [(van, down) for van, shard in shard_of.items() for down in combinations(voters[shard], 3)]
van, down = need([it for it in choices if len(control - set(it[1])) >= 3], "a shard that can stop alone")[0]
shard, cursors = shard_of[van], Path(g.root, "feed.cursors")
g.kill(*down)
feed = follow(g, "feed", "--shards", shard)
until(lambda: cursors.exists() and "still trying" in feed.said(), 120, "the first run")
feed.terminate(), feed.wait()
g.start(*down)
need(g.report(van, ["unread"], patience=90), "acks")
g.must("compact")
g.must("retain", "5s", "--yes")
until(lambda: g.query(van) == ([], 0), 120, "expiry")
done = g.run("feed", "--shards", shard, "--cursors", cursors, "--exec", "cat")
verdict(not is_refused(done, "expired unread"), f"the next run exits {done.returncode}")
