"""Four servers are killed and one is frozen. The group is restored elsewhere. The frozen one wakes and the rest are
restarted. The store works. With `slow` each request takes 0.8 s. With --control all five were frozen. With `awake` the
fifth is never frozen, and the restore is made despite it."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from group import need, verdict
from restore_rig import Fleet, Restored
from steps import CONTROL
from stores_rig import Bucket

store, old = Bucket(), Fleet([1] * 5).found()
old.must("archive", "set", store.url, "--after", "1day")
old.lake = store.url
vans = [f"van{n}" for n in range(1, 6)]
for n, van in enumerate(vans, 1):
    old.enroll(van, f"s{n}")
    need(old.report(van, ["first"], patience=60), "ack")
time.sleep(8)
killed = [] if CONTROL else [1, 2, 3, 4]
for it in set() if "awake" in sys.argv else set(old.servers) - set(killed):
    old.servers[it].send_signal(signal.SIGSTOP)
old.kill(*killed)
if "awake" in sys.argv:
    # A shorter silence is a failover, which asks the store nothing.
    time.sleep(10)
said = Restored(old, "--trust-clock", is_careless="awake" not in sys.argv).said
need(not said.returncode, said)
if "slow" in sys.argv:
    store.hook = lambda *_: time.sleep(0.8)
for process in old.servers.values():
    process.send_signal(signal.SIGCONT)
old.start(*killed)
acked = list(ThreadPoolExecutor(5).map(lambda van: old.report(van, ["lost"], patience=20), vans))
old.show("after")
verdict(any(acked), f"the old group acknowledged reports after its restore: {acked}")
