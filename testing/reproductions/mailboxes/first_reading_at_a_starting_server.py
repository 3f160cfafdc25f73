"""A van has had 40 results, of which 8 are forgotten. Server 5 comes back on links too slow for it to learn the time.
A new reader of commands starts there meanwhile. It has missed nothing, so it must not say so."""

import atexit
import subprocess as sp

from group import need, verdict
from https import call
from results_rig import Results
from rig import behind_proxies
from steps import until as comes_true
from stores_rig import Fleet, until

group = behind_proxies(Fleet()).found()
group.enroll("van")
reader = Results(group)
for ten in range(4):
    reader.carry_out(*[f"{ten}{it}" for it in range(10)])
group.power_off(5)
group.delay = lambda a, b: 0.3 * (5 in (a, b))
group.start(5)
until(lambda: call(group, 5, "admin", "GET", "/v1/feed")[0] == 200, 120, "server 5 to name the roots")

feed = sp.Popen(group.command(*reader.feed, "--server", 5))
atexit.register(feed.kill)
comes_true(lambda: feed.poll() is not None, 5)
group.delay = lambda a, b: 0
feed.wait(120)
group.await_health()

again = group.run(*reader.feed)
need("were forgotten" in again.stderr or not again.returncode, f"the reader failed otherwise: {again.stderr}")
verdict(again.returncode, f"it has {len(reader.given())} of 32 results")
