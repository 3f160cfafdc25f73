"""A site is added, one of its vans is revoked, and another gets a new key. The store's backups have that. An unsafe recovery
forgets the site, and it is added again. Both old keys must stay out, and the new one must work.

With `split`, its shard had split, and a restore must then keep the new shard's report.
With `dates`, a read of the forgotten reports' dates must be refused. With `purge` (bug 2270), `erase --now` must destroy one.
With `roll` or `recover` (bug 2340), that command comes before the site is added again.
With `purge gone` (2342), the site is not added again. With `said gone`, `status` and the recovery must say what that leaves."""

import glob
import os
import shutil
import sys

import polars as pl

from group import is_refused, need, verdict
from restore_rig import wait_for
from sources_rig import is_acknowledged, say, tracker
from survivors_rig import SURVIVORS, Survivors


def add_the_site():
    group.count += 1
    server = group.count
    group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(server)))
    group.tune(server)
    group.start(server)
    group.must("add", "--resume", server)
    group.await_health()


group = Survivors()
group.with_archive().await_archived()
group.take_cold_copy(snapshot=True)
add_the_site()
for van in "revoked", "replaced", "far":
    group.enroll(van, "s6")
    need(group.report(van, [f"lost-{van}"], patience=90), "an ack")
    if "purge" in sys.argv:
        # A purge deletes by name the objects of as many flushes as the new log has had.
        group.must("compact")
        group.await_archived()
if "split" in sys.argv:
    group.must("split", 5)
    group.await_health()
thieves = {van: tracker(group, van) for van in ("revoked", "replaced")}
group.must("revoke", "revoked")
group.must("enroll", "replaced", "--replace")
group.await_archived()
group.power_off(*SURVIVORS, 6)
for server in SURVIVORS:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.lose_the_others()
recovery, log = group.begin_recovery()
group.finish_recovery(recovery, log, group.lake)
if "roll" in sys.argv:
    group.must("root", "roll", *glob.glob(f"{group.dir}/successor/*"), "--yes")
if "recover" in sys.argv:
    say(group, "recover", 6, "--yes")
if is_cured := {"roll", "recover"} & set(sys.argv):
    if "5" in group.directory_at(4)["signed"]["prefixes"]:
        verdict(True, "the forgotten shard is confirmed again, though no server has it")
    group.with_archive()
    # It is not healthy while the old root stands.
    group.await_health = lambda: wait_for("leaders", lambda: not group.run("vehicles").returncode)
if "said" in sys.argv:
    advice = " ".join(group.status()["advice"])
    said = advice, open(log).read()
    verdict(any("forgot the site of shard 5" not in it for it in said), f"status and the recovery say {said}")
if "gone" not in sys.argv:
    add_the_site()
    need(group.report("far", ["later"], patience=90), "an ack")
if "dates" in sys.argv:
    read = say(group, "export", f"{group.root}/out", "--shards", 5, "--since", "1h")
    verdict(not is_refused(read, "abandoned"), f"a read of the forgotten dates exits {read.returncode}")
if "purge" in sys.argv:
    group.must("declare-wiped", *range(1, 6))
    done = say(group, "erase", "far", "--now", "--yes", timeout=240)
    need(not done.returncode or "gone" in sys.argv and done.returncode == 1, "the purge")
    group.stop()
    objects = glob.glob(f"{group.lake}/group-*/shard-5/*.parquet")
    is_left = any(b"lost-far" in list(pl.read_parquet(it)["payload"]) for it in objects)
    verdict(is_left, f"the erased report is still in the store: {is_left}")
served = [van for van, it in thieves.items() if is_acknowledged(group, it)]
if is_cured:
    # A backup from before a cure gives no key.
    group.must("enroll", "replaced", "--replace")
has_its_key = group.report("replaced", ["later"], patience=60)
if "split" in sys.argv:
    group.await_archived()
    group.await_health = lambda: wait_for("a leader", lambda: not group.run("vehicles").returncode)
    group.must_restore(
        "--plan", f"{group.root}/plan.toml", "--revoked", os.devnull, "--from", group.lake, disks=[]
    )
left = group.query("far", "--skip-lost")[0]
verdict(
    served or not has_its_key or left != ["later"],
    f"ended keys that are served: {served}; the new one works: {has_its_key}; a van has {left}",
)
