"""A shard splits and its children are archived. An unsafe recovery then goes on from two disks from before that split.

`restore` (bug 2220): a restore from the store must keep all that came after the recovery, and name what it leaves out.
With `resplit`, the recovered shard has split again. With `disks`, the restore has the recovered servers' too.
`table` (2221): the table must not have the children's reports. `purge` (2222): `erase --now` must destroy those.
With `mail`, a child's backup has a result too, and the purge must say which folders to delete."""

import glob
import os
import re
import shutil
import subprocess as sp
import sys

import polars as pl

from group import need, verdict
from restore_rig import wait_for
from sources_rig import is_acknowledged, say, tracker
from survivors_rig import SURVIVORS, Survivors

group, vans = Survivors(), ["van", "car", "revoked", "replaced", "erased"]
for van in vans[1:]:
    group.enroll(van)
    need(group.report(van, ["private"], patience=60), "an ack")
group.must("credential", "issue", "sender", "dispatch")
group.with_archive().await_archived()
group.take_cold_copy(snapshot=True)
group.must("split", 0)
group.await_health()
if "mail" in sys.argv:
    group.must("command", "send", "car", "--payload", "secret")
    group.must("receive", "car", "--to", group.addresses(1)[0], "--exec", "cat")
for van in vans:
    need(group.report(van, [f"lost-{van}"], patience=60), "an ack")
thieves = [tracker(group, "replaced")]
group.must("enroll", "replaced", "--replace")
group.must("erase", "erased", "--yes")
group.await_archived()
group.power_off(*SURVIVORS)
for server in SURVIVORS:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.lose_the_others()
group.recover_unsafely(group.lake)
folder = f"{group.lake}/group-{group.id}"
need(group.report("van", ["later"], patience=90), "an ack")


def archived():
    objects = glob.glob(f"{folder}/shard-*/*.parquet")
    return {it.decode() for path in objects for it in pl.read_parquet(path)["payload"]}


def check_restore():
    thieves.append(tracker(group, "revoked"))
    group.must("revoke", "revoked")
    group.enroll("newcomer")
    for van in "replaced", "erased", "newcomer":
        need(group.report(van, ["later"], patience=90), "an ack")
    if "resplit" in sys.argv:
        group.must("split", 0)
        group.await_health()
    group.await_archived()
    group.await_health = lambda: wait_for("a leader", lambda: not group.run("vehicles").returncode)
    disks = [group.data(it) for it in range(4, 9) if "disks" in sys.argv]
    options = "--plan", f"{group.root}/plan.toml", "--revoked", os.devnull, "--from", group.lake
    done = group.must_restore(*options, disks=disks)
    found = {van: group.query(van, "--skip-lost")[0] for van in ("van", "erased", "newcomer")}
    found["named"] = "two histories" in done.stdout + done.stderr
    found["new key"] = group.report("replaced", ["restored"], patience=90)
    found["ended keys"] = [is_acknowledged(group, it) for it in thieves]
    wanted = [["private", "later"], ["later"], ["later"], True, True, [False, False]]
    verdict(list(found.values()) != wanted, str(found))


def check_table():
    def rows():
        if glob.glob(f"{folder}/_delta_log/*.json"):
            table = pl.scan_delta(folder).filter(session=int(group.van, 16)).collect()
            return b"later" in list(table["payload"]) and sorted(zip(table["seq"], table["payload"]))

    group.await_archived()
    group.commands.append(sp.Popen(group.command("table", group.lake)))
    wait_for("the table", rows)
    verdict(rows() != [(0, b"private"), (1, b"later")], f"the table has {rows()}")


def check_purge():
    group.must("declare-wiped", *range(1, 6))
    erase = sp.Popen(group.command("erase", "car", "--now", "--yes"))
    group.commands.append(erase)
    if "mail" in sys.argv:
        advice = lambda: re.search(r"delete (shard-.*?) with any", " ".join(group.status().get("advice", [])))
        wait_for("the advice", lambda: erase.poll() is not None or (told.append(advice()) or told[-1]), 240)
        if erase.poll() is not None:
            verdict(True, f"`erase --now` exited {erase.returncode}, beside a backup that has a result")
        for name in told[-1][1].split():
            shutil.rmtree(f"{folder}/{name}", ignore_errors=True)
    need(erase.wait(240) == 0, "the purge")
    group.await_archived()
    say(group, "status")
    group.stop()
    left, kept = archived(), {"later"} if "mail" in sys.argv else {"later", "lost-van"}
    verdict(bool({"lost-car", "lost-erased"} & left) or not kept <= left, f"the store has {sorted(left)}")


told = []
{"restore": check_restore, "table": check_table, "purge": check_purge}[sys.argv[1]]()
