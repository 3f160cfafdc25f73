"""data.md: a latest report that is in an archive which cannot be read is `unavailable`, and "the command
lists the rest, and then fails". That holds for a store that refuses (the control), but not for one that
hangs. A vehicle that was last heard in the second in which a segment ended is sought in two segments, at 2
s each, so its page never comes within a read's 4 s and the list cannot get past it."""

import time

import s3
from group import verdict
from history_rig import enroll, new_group, pieces, send_all
from reader import Reader

group = new_group()
group.must("archive", "set", s3.URL, "--after", "2s")
parts = {f"van{n}": enroll(group, f"van{n}") for n in range(22)}
parked = [van for van in parts if parts[van] == 0][:2]
moving = [van for van in parts if van not in parked]
for archived, van in enumerate(parked):
    assert group.send(van, range(3), via=1)
    while sum(key.endswith("parquet") for key in list(s3.objects)) < 3 * (archived + 1) or any(
        pieces(group, it) for it in range(1, 6)
    ):
        time.sleep(0.5)
group.must("archive", "pause")
assert send_all(group, moving, 1)
group.kill(1, 2, 3, 4, 5)  # So that no object is in a cache.
group.start(1, 2, 3, 4, 5)
assert group.send(moving[0], ["again"], via=1)


def listed(hang_s):
    """Follows the pages of shard 0, and asks again after a 503 as it is told to."""
    s3.denies[0] = lambda method, key: key.endswith("parquet") and not time.sleep(hang_s)
    reader, cursors, count, refusals = Reader(group, 1), ["0"], 0, 0
    while cursors and refusals < 6:
        status, page = reader.get(f"vehicles?latest=true&cursor={cursors[0]}")
        print(status, page.get("error") or [it.get("missing", "given") for it in page["vehicles"]])
        if status == 200:
            cursors, count, refusals = page["next"], count + len(page["vehicles"]), 0
        else:
            refusals += 1
            time.sleep(1)
    done = group.run("vehicles", "--latest", "--json")
    print(f"`vehicles --latest` listed {len(done.stdout.splitlines())}: {done.stderr.strip()}")
    return min(count, len(done.stdout.splitlines()))


assert listed(hang_s=0) == 22, "the control failed"
count = listed(hang_s=60)
verdict(
    count != 22,
    f"while the store hung, {count} of 22 vehicles were listed, though 20 have their latest reports in memory",
)
