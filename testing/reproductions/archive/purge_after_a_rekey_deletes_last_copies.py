"""An unsafe recovery gives up a segment that it cannot salvage, since one of its tails is missing. The other tails are the last
copies of their reports, and a purge writes them again. `rekey --fresh` follows, and then a second purge,
of another van. The kept van's reports must still be in the store."""

import glob
import os
import time

from erasure_rig import abandon, files_with, query, secrets, send
from group import need, verdict
from restore_rig import Fleet
from sources_rig import say
from tails_rig import await_tails, with_quick_tails

group = with_quick_tails(Fleet([2] * 5)).found().with_archive("1day")
in_shard_0 = (it for n in range(99) if group.enroll(it := f"v{n}").startswith("0000"))
kept, first, second = next(in_shard_0), next(in_shard_0), next(in_shard_0)
batches = []
for _ in range(3):
    batches.append(send(group, kept, secrets(5)))
    send(group, first, secrets(1)), send(group, second, secrets(1))
    await_tails(group)
group.must("compact")
time.sleep(8)
await_tails(group)
holders = group.holders(0)
group.kill(*holders[3:])
with group.paused():
    for path in files_with(batches[1], group.lake):
        for it in glob.glob(f"{group.root}/{path.removesuffix('.tail')}.*"):
            os.remove(it)
    for it in holders[:3]:
        group.servers[it].kill()
abandon(group, holders[:3], holders[3:])
group.must("declare-wiped", *holders[:3])
time.sleep(10)
reports = batches[0] + batches[2]


def in_store():
    print(*sorted(map(os.path.basename, glob.glob(f"{group.lake}/group-*/tails/0/*.tail"))), "", sep="\n")
    return sum(bool(files_with([it], group.lake)) for it in reports)


need(query(group, kept, "--skip-lost") == [], "the segment to stay lost")
counts = [in_store()]
group.must("erase", first, "--now", "--yes", timeout=240)
counts.append(in_store())
need(counts == [10, 10], f"the first purge to keep them: {counts}")
need(say(group, "rekey", "--fresh", "--yes").returncode == 0, "the rekey")
time.sleep(10)
counts.append(in_store())
group.must("erase", second, "--now", "--yes", timeout=240)
counts.append(in_store())
verdict(
    counts[-1] != 10,
    f"of 10 last copies the store has {counts}: after the recovery, a purge, the rekey and a second purge",
)
