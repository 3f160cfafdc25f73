"""An unsafe recovery forgets a site whose van has reported. Another site is added, and then the first one again.

The other site must not take that van's reports. Once its own site is back, the van must be served, a read of the
forgotten dates must be refused, and one of later dates must be answered. A report that had been
erased there must leave the store. With `unarchived`, the group has none. With `unrecorded`, only the store shows
that the site had a shard, and no other is added."""

import glob
import os
import shutil
import sys
import time

import polars as pl

from group import is_refused, need, verdict
from sources_rig import is_acknowledged, say, tracker
from survivors_rig import SURVIVORS, Survivors


def add_site(number):
    group.count += 1
    server = group.count
    listen = ",".join(group.addresses(server))
    say(
        group, "add", "--site", f"s{number}", "--location", f"{number},0", "--listen", listen
    ).check_returncode()
    group.tune(server)
    group.start(server)
    say(group, "add", "--resume", server).check_returncode()
    group.await_health()


def is_stored(payload):
    try:
        objects = glob.glob(f"{group.lake}/group-*/shard-5/*.parquet")
        return any(payload in list(pl.read_parquet(it)["payload"]) for it in objects)
    except FileNotFoundError:
        return is_stored(payload)


group, faults = Survivors(), []
if "unarchived" not in sys.argv:
    group.with_archive().await_archived()
group.take_cold_copy(snapshot=True)
add_site(6)
for van in "far", "stray", "erased":
    group.enroll(van, "s6")
    need(group.report(van, [f"lost-{van}"], patience=90), "an ack")
if "unarchived" not in sys.argv:
    group.await_archived()
    group.must("erase", "erased", "--yes")
    group.await_archived()
    need(is_stored(b"lost-erased"), "an erased report that awaits its purge")
group.power_off(*SURVIVORS, 6)
for server in SURVIVORS:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.lose_the_others()
group.recover_unsafely(group.lake)

if "unrecorded" in sys.argv:
    os.remove(f"{group.dir}/authority/prefixes.json")
else:
    add_site(7)
    if is_acknowledged(group, tracker(group, "stray")):
        faults.append("another site's shard took the van's report")
add_site(6)
since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(later := int(time.time()) + 1))
while time.time() < later:
    time.sleep(0.1)
need(group.report("far", ["later"], patience=90), "an ack")
for read in ("query", "far"), ("export", f"{group.root}/out", "--shards", 5):
    if not is_refused(say(group, *read, "--since", "1h"), "abandoned"):
        faults.append(f"`{read[0]}` answered for the forgotten dates")
if (left := group.query("far", "--since", since)) != (["later"], 0):
    faults.append(f"a query of later dates gave {left}")
if "unarchived" not in sys.argv:
    deadline = time.monotonic() + 180
    while is_stored(b"lost-erased") and time.monotonic() < deadline:
        time.sleep(1)
    if is_stored(b"lost-erased"):
        faults.append("the erased report is still in the store")
    if not is_stored(b"lost-far"):
        faults.append("a report that nobody erased has left the store")
verdict(faults, f"faults: {faults}")
