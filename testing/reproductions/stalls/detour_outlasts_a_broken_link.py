"""One link is cut for 4 s and mended. Its two ends go on sending each other their Raft replies through
third servers, for ever.

Servers 1, 2 and 3 are near each other, and 4 and 5 are 100 ms away. The shard that 2 leads commits on the
near three, so its acks are quick. Long after the link from 1 to 2 is mended, most take as long as a round
trip to the far ones. And when 4 and 5 then crash, which that shard should not feel, it stalls. `control`
cuts nothing."""

import sys
import time
from statistics import median

from group import verdict
from rig import Rig, behind_proxies
from timed_van import Van, await_leaders

group, cut = behind_proxies(Rig([1] * 5)), set()
group.delay = lambda a, b: None if {a, b} == cut else 0.1 if max(a, b) > 3 else 0
await_leaders(group.found(), [1, 2])
van = Van(group, "s2", via=2, every=0.31)


def watch(label, seconds):
    began = time.monotonic()
    time.sleep(seconds)
    waits, status = [1000 * it for it in van.waits_since(began)], group.status()
    print(
        f"{label}: median {median(waits):.0f} ms, longest {max(waits):.0f} ms, {status['condition']}, led by {status['shards'][1]['leader']}",
        flush=True,
    )
    return median(waits)


before = watch("before", 9)
cut = set() if "control" in sys.argv else {1, 2}
time.sleep(4)
cut = set()
time.sleep(20)
after = [watch(f"{20 + 10 * nth} s after the link was mended", 9) for nth in range(3)]
group.kill(4, 5)
watch("4 and 5 have crashed", 4)
verdict(
    min(after) > before + 80,
    f"the median ack took {before:.0f} ms before, and {after[-1]:.0f} ms 40 s after the link was mended",
)
