"""one_server_down_stops_a_query_by_time.py [control]. At the usual flush size, one vehicle has 110,000
reports in one segment. The holder of its part stops. Can the last ten be had with --since, as they can
with --last? `control` has 30,000, which fit in the 64 MiB cache."""

import sys
import time

from group import noise, verdict
from history_rig import enroll, mib, new_group, pieces

group = new_group()
part = enroll(group, "van")
assert group.send("van", noise(30_000 if "control" in sys.argv else 110_000), 1)
time.sleep(1.5)
since = int(time.time() * 1000)
time.sleep(1.5)
assert group.send("van", range(10), 1)
group.must("compact")
group.await_health()
holder = next(server for server in range(1, 6) if pieces(group, server)[0].endswith(f"-{part}.parquet"))


def query(*args):
    began, done = time.monotonic(), group.run("query", "van", *args, "--server", holder % 5 + 1, timeout=60)
    print(
        f"  query {args}: exit {done.returncode}, {len(done.stdout.splitlines())} reports, {time.monotonic() - began:.1f} s",
        done.stderr.strip(),
        flush=True,
    )
    return done.stdout.split() == list(map(str, range(10)))


assert query("--since", since)
print(f"server {holder} stops, with {mib(pieces(group, holder))} MiB in {len(pieces(group, holder))} segment")
group.kill(holder)
time.sleep(5)
assert query("--last", 10)
is_read = any(query("--since", since) for _ in range(5))
verdict(
    not is_read,
    f"with one server of five down, the last ten reports could {'' if is_read else 'NOT '}be had by their time in five tries",
)
