"""A rollout expires, its mailboxes forget it, and its key is then signed again for the same vans. Totals must count no
van twice: neither in one shard, nor after a split, when the other child still has the parent's counts.
With `staggered`, half of the vans first had copies that were signed later, and have yet to expire."""

import json
import shutil
import sys
import time
from pathlib import Path

from group import Group, need, verdict, wait_for

VANS, LIFE_S = 40, 20
group, seen = Group([2, 2, 1]).found(), []
group.must("credential", "issue", "sender", "dispatch")


def listing(numbers):
    path = Path(group.root, "names.csv")
    path.write_text("name,home\n" + "".join(f"van-{n},s1\n" for n in numbers))
    return path


def send(numbers, payload, *more):
    group.must(
        "command", "send", "--vehicles", listing(numbers), "--setting", "mode", "--payload", payload, *more
    )


def push_out(numbers):
    """A mailbox keeps its last 32 that were never offered."""
    for nth in range(34):
        send(numbers, nth)


def lose_the_record():
    """As on another of the sender's machines."""
    for record in Path(group.dir, "credentials/dispatch.sender").glob("sent*"):
        shutil.rmtree(record) if record.is_dir() else record.unlink()


def look():
    done = group.run("command", "totals", "--key", "update", "--json")
    seen.append(json.loads(need(done.stdout, done.stderr)))


group.must("enroll", "--csv", listing(range(VANS)), "--out", f"{group.root}/out")
early = range(VANS // 2 if "staggered" in sys.argv else VANS)
send(early, "new", "--key", "update", "--expires", f"{LIFE_S}s")
expired_by = time.time() + LIFE_S + 2
send(early, "newer")
if later := range(len(early), VANS):
    lose_the_record()
    send(later, "new", "--key", "update", "--new")
push_out(range(VANS))
look()
need(sum(seen[0]["states"].values()) == VANS, seen)
group.must("split", 0)
group.await_health()
wait_for("the rollout to expire", lambda: time.time() > expired_by)
lose_the_record()
for numbers in [0], early:
    send(numbers, "new", "--key", "update", "--new")
    look()
push_out(range(VANS))
look()
sums = [(sum(it["states"].values()), it["at_least"]) for it in seen]
is_wrong = any(count > VANS or count < VANS and not at_least for count, at_least in sums)
verdict(is_wrong or seen[-1]["states"] != {"replaced": len(early)}, f"of {VANS} vans, the totals were {seen}")
