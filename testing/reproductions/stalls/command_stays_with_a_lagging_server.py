"""Server 1's links to its peers lag by 1.2 s each way. The other five servers are well. `wrenfield revoke` and
`wrenfield retain`, with no `--server`, ask server 1 first, and never return. With `control` the lag is 0.6 s."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import https
from group import Group, verdict
from rig import behind_proxies

LAG = 0.6 if "control" in sys.argv else 1.2
group = behind_proxies(Group([2, 2, 2])).found()
group.must("enroll", "van", "--home", "s2")
group.delay = lambda a, b: LAG * (1 in (a, b))
time.sleep(10)


def ends(args):
    began, done = time.monotonic(), group.run(*args, timeout=60)
    print(f"{args}: exit {done.returncode} after {time.monotonic() - began:.1f} s")
    return done.returncode == 0


with ThreadPoolExecutor() as pool:
    ended = list(pool.map(ends, [("revoke", "van"), ("retain", "1h", "--yes")]))
print("health of 1:", https.call(group, 1, "admin", "GET", "/v1/health"))
ends(("revoke", "van", "--server", 3))
verdict(not all(ended), f"ended within 60 s: {ended}")
