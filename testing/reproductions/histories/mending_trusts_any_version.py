"""A listed object is missing, and the store has another version that lacks a van's 20 reports. The group went back
to a copy without its backups, so it does not know that they were erased. It must say that they are lost, and give
the reports of the other vehicles in that part.

With `stray`, a third history has made that version out of a stray. With `forged`, no server has vouched for the
versions, so the shard must take none of them, and say that the objects are damaged."""

import glob
import os
import shutil
import sys

from erasure_rig import (
    advice,
    await_archiving,
    lake_of,
    query,
    restored,
    return_to_cold_copy,
    secrets,
    send,
    take_cold_copy,
    told,
    until,
)
from group import verdict
from history_rig import enroll, new_group
from previous_release import restores_in_place

restores_in_place()

group = new_group()
part = enroll(group, "van")
other = next(name for name in (f"other{n}" for n in range(99)) if enroll(group, name) == part)
lake = lake_of(group, "1day")
send(group, "van", secrets(1))
if "stray" in sys.argv:
    take_cold_copy(group, "first")
vans, others = send(group, "van", secrets(19)), send(group, other, secrets(5))
lake_of(group)
await_archiving(group, vans + others)
take_cold_copy(group, "second")
if "stray" in sys.argv:
    restored(group, "first")
group.must("erase", "van", "--yes", "--now", timeout=180)

group.kill(*group.servers)
shutil.rmtree(*glob.glob(f"{lake}/group-*/backups"))
if "forged" in sys.argv:
    # Each gets another's voucher.
    vouchers = sorted(glob.glob(f"{lake}/group-*/vouchers/0/*p1-*"))
    contents = [open(it, "rb").read() for it in vouchers]
    for path, content in zip(vouchers, contents[1:] + contents[:1], strict=True):
        open(path, "wb").write(content)
if (done := return_to_cold_copy(group, "second", "--revoked", os.devnull)).returncode:
    sys.exit(f"set-up failed: {done.stderr}")

is_mended = lambda: query(group, other) == others
if "forged" in sys.argv:
    is_told = lambda: "damaged" in advice(group)
    until(lambda: is_mended() or is_told(), 120)
    given_up = group.run("unsafe-recover", "--history", "--yes")
    answer = query(group, other)
    verdict(
        "lost" not in told(answer),
        f"`unsafe-recover --history` exits with {given_up.returncode}, and a query gives: {told(answer)}",
    )

until(is_mended, 120, "the other vehicle's reports")
answer, feed = query(group, "van"), group.run("feed", "--since", "1h", timeout=10)
gaps = [gap for shard in group.status()["shards"] for gap in shard["history"]["lost"]]
is_named = any(it["first_session"] == it["last_session"] for it in gaps)
is_healthy = until(lambda: group.run("status").returncode == 0, 60)
verdict(
    "lost" not in told(answer) or "lost" not in feed.stderr or not is_named or not is_healthy,
    f"a query of the van's 20 reports gives: {told(answer)}; the feed says: {feed.stderr.strip()[:200]}",
)
