"""The situations of the cases that call `restores_in_place`, with today's `restore` and today's `erase --now`.

After a cold copy, the group archives more, purges one van, revokes another, splits, and gains a site whose vans report and are
erased. It is restored from the copy and the store. Queries and the table must have all that was not erased, no ending may be
undone, and `erase --now` must leave no byte. The new group then does the same, and is restored in its turn.

moved: the archive also moves to another store.
expired: retention lets the copy's objects go."""

import shutil
import sys
from pathlib import Path

import deltalake
import pyarrow.parquet as parquet

from erasure_rig import files_with, must_erase_now, query, secrets, send, until
from group import copy_live_store, verdict
from moments import History
from sources_rig import is_acknowledged, tracker

group = History([1] * 5).found().with_archive()
kept, erased, revoked, faults = {}, [], [], []


def report(*vans, home="s1"):
    for van in vans:
        van in kept or group.enroll(van, home)
        kept.setdefault(van, []).extend(send(group, van, secrets(5)))


def erase(van):
    must_erase_now(group, van, timeout=600)
    erased.extend(kept[van])
    kept[van] = []


def add_site(name, location):
    group.count += 1
    group.must(
        "add", "--site", name, "--location", location, "--listen", ",".join(group.addresses(group.count))
    )
    group.tune(group.count)
    group.start(group.count)
    group.must("add", "--resume", group.count + group.renumbered, timeout=600)
    group.await_health()


def move(to):
    group.must("archive", "pause")
    left, group.lake = group.lake, copy_live_store(group.lake, to)
    group.with_archive()
    report("van")
    group.await_archived()
    group.await_health()
    return left


def lose_a_history(nth):
    report("van", f"purged{nth}", f"stolen{nth}")
    group.await_archived()
    group.take_cold_copy()
    copies = [shutil.move(f"{group.root}/copy{it}", f"{group.root}/copy{nth}-{it}") for it in group.copied]
    if "expired" in sys.argv:
        group.must("retain", "1s", "--yes")
        until(lambda: all(query(group, it, "--skip-lost") == [] for it in kept), 300, "expiry")
        group.must("retain", "forever")
        kept.update((van, []) for van in kept)
    report("van", f"purged{nth}")
    erase(f"purged{nth}")
    revoked.append(tracker(group, f"stolen{nth}"))
    group.must("revoke", f"stolen{nth}")
    group.split()
    add_site(site := f"s{5 + nth}", f"{5 + nth},0")
    report(f"far{nth}", f"far-erased{nth}", home=site)
    erase(f"far-erased{nth}")
    report("van", f"purged{nth}", f"far-erased{nth}")
    stores = [move(f"{group.root}/lake{nth}")] if "moved" in sys.argv else []
    group.await_archived()
    old, servers = group.id, [it + group.renumbered for it in group.servers]
    group.must_restore(*(word for it in [*stores, group.lake] for word in ("--from", it)), disks=copies)
    for folder in *copies, *stores, group.former, f"{group.lake}/group-{old}":
        shutil.rmtree(folder)
    group.must("declare-wiped", *servers)


def check(when):
    faults.extend(f"{when}, {van} is wrong" for van in kept if query(group, van, "--skip-lost") != kept[van])
    folder = group.must("table", group.lake, "--once", "--keep", "1s").split()[0]
    files = (it.removeprefix("file://") for it in deltalake.DeltaTable(folder).file_uris())
    rows = [row["payload"] for it in files for row in parquet.read_table(it).to_pylist()]
    if sorted(rows) != sorted(it for reports in kept.values() for it in reports):
        faults.append(f"{when}, the table differs")
    # No keeper runs, so a purge would wait for its holds.
    for holds in Path(group.lake).glob("group-*/holds"):
        shutil.rmtree(holds)
    if found := files_with(erased, group.lake, *map(group.data, group.servers)):
        faults.append(f"{when}, erased reports are in {found}")


for nth in 1, 2:
    lose_a_history(nth)
    check(f"after restore {nth}")
    if any(is_acknowledged(group, it) for it in revoked):
        faults.append(f"restore {nth} undid a revocation")
    report("van", f"far{nth}")
    erase(f"far{nth}")
    erase(f"purged{nth}")
    report(f"purged{nth}")
    group.await_archived()
    check(f"after the erasures that follow restore {nth}")
verdict(faults, "; ".join(faults) or "both restores keep every report and every ending")
