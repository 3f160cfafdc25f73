"""For a while the store gives wrong bytes for the objects that no shard lists, which are the last copies of
acknowledged reports. A purge for another vehicle deletes them whole, though no operator gave them up. Each
was uploaded twice, and the two were also taken to stand in for each other."""

import glob
import os
import shutil

from erasure_rig import (
    abandon,
    await_archiving,
    erase_now,
    files_with,
    lake_of,
    secrets,
    send,
    until,
    voters_of,
)
from group import verdict
from history_rig import enroll, new_group, one_van_a_part, pieces

group = new_group(sites=[2, 2, 2, 1, 1])
sent = sum((send(group, van, secrets(20)) for van in one_van_a_part(group)), [])
group.must("compact")
voters = voters_of(group)
survivors = [it for it in voters if any(name.endswith(".parity") for name in pieces(group, it))]
lake = lake_of(group, "1day")
group.kill(*survivors)
lake_of(group)
await_archiving(group, sent)
strays = glob.glob(f"{lake}/group-*/shard-0/*.parquet")
abandon(group, [it for it in voters if it not in survivors], survivors, without_backups_in=lake)
strays += [shutil.copy(it, it[: -len("0123abcd.parquet")] + "0123abcd.parquet") for it in strays]


def garble_or_mend():
    for path in filter(os.path.exists, strays):
        with open(path, "r+b") as file:
            garbled = bytes(it ^ 1 for it in file.read())
            file.seek(0)
            file.write(garbled)


garble_or_mend()
enroll(group, "newcomer")
send(group, "newcomer", secrets(1), via=survivors[0])
erase = lambda seconds: erase_now(group, "newcomer", timeout=seconds).returncode == 0
until(
    lambda: erase(5) or "which no shard lists" in str(group.status()),
    120,
    "the purge to come to those objects",
)
garble_or_mend()
until(lambda: erase(30), 120, "the purge to end, now that they can be read")
kept = sum(bool(files_with([it], lake)) for it in sent)
verdict(kept < len(sent), f"of {len(sent)} reports that nobody erased, the store has {kept}")
