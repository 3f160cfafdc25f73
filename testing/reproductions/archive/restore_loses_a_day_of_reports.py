"""Every server is lost under load, with the archive's usual settings. Before that a shard splits, a leader dies, and a
vehicle is erased from the tails. A restore from the store alone must have every report that the metric said the store
had, that must be under ten minutes' worth, and the rest must be refused as lost.

restore_loses_a_day_of_reports.py folder|minio [SECONDS REPORTS_A_SECOND]"""

import base64
import glob
import hashlib
import math
import os
import shutil
import sys
import threading
import time
from pathlib import Path

from group import need, verdict, wait_for
from minio_rig import ROOT, SERVERS, Minio
from readers_rig import Gateway, get
from restore_rig import Fleet, Restored
from store_traffic import metric

kind, (seconds, rate) = sys.argv[1], map(int, sys.argv[2:] or (0, 100))
VEHICLES, ALLOWED_S = 100, 600
group = Fleet([2, 2, 1]).found()
if kind == "minio":
    minio = Minio(group)
    group.lake, files = minio.url, f"{minio.home}/data/lake"
    group.must("archive", "set", minio.url, "--plain-http", "--yes")
else:
    os.mkdir(files := f"{group.root}/lake")
    group.lake = files
    group.must("archive", "set", files)
gateway, names = Gateway(group), [f"van-{n}" for n in range(VEHICLES)]
for site in range(3):
    gateway.enroll(names[site::3], f"s{site + 1}")
gateway.enroll(["erased"], "s1")
record, lacks, is_over = [], [], threading.Event()


def report(name, seq):
    return hashlib.shake_128(f"{name}/{seq}".encode()).digest(128)


def save(names, each):
    counts = {it: len(gateway.saved[it]) for it in names}
    gateway.save({it: [report(it, n + k) for k in range(each)] for it, n in counts.items()}, server=5)


def load():
    while not is_over.wait(max(0, began + len(record) - time.monotonic())):
        save(names, rate // VEHICLES)
        record.append((time.monotonic(), len(gateway.saved[names[0]])))


def lack():
    """The most that any shard's store lacks, once every shard says."""

    def is_known():
        found = [it for it in metric(group, "archive_lacks_seconds") if not math.isnan(it)]
        lacks.append(max(found, default=0))
        return len(found) >= len(group.status()["shards"])

    wait_for("the metric", is_known)
    return lacks[-1]


def has_erased_bytes():
    """In a tail, or an earlier version of one."""
    paths = glob.glob(f"{files}/**/tails/**", recursive=True)
    for path in filter(os.path.isfile, paths):
        try:
            content = Path(path).read_bytes()
        except FileNotFoundError:
            continue
        if any(report("erased", seq)[40:72] in content for seq in range(5)):
            return True
    return False


save(["erased"], 200)
began, loader = time.monotonic(), threading.Thread(target=load, daemon=True)
loader.start()
wait_for("some load", lambda: len(record) > 20)
group.must("split", int(gateway.sessions["erased"][:4], 16))
wait_for("more load", lambda: len(record) > 100, 200)
group.power_off(1)
wait_for("load without that server", lambda: len(record) > 120, 200)
group.start(1)
while not has_erased_bytes() and time.monotonic() < began + ALLOWED_S:
    lack()
    time.sleep(2)
if not has_erased_bytes():
    verdict(True, "the store has none of the first reports after ten minutes")
wait_for("every shard's first tail", lambda: lack() < time.monotonic() - began - 100, 300)
os.environ.update(ROOT if kind == "minio" else {})
group.must("erase", "erased", "--now", "--yes", timeout=400)
os.environ.update(SERVERS if kind == "minio" else {})
is_left = has_erased_bytes()

traffic = ["archive_requests_total", "archive_written_bytes_total", "archive_read_bytes_total"]
before, since = [sum(metric(group, it)) for it in traffic], (time.monotonic(), len(record))
while time.monotonic() < began + seconds:
    lack()
    time.sleep(2)
used = [sum(metric(group, name)) - it for name, it in zip(traffic, before, strict=True)]
print(
    f"in {time.monotonic() - since[0]:.0f} s and {(len(record) - since[1]) * rate} reports: {traffic} {used}"
)
print(*(it for it in group.must("status").splitlines() if "takes history" in it))
asked_at = time.monotonic()
safe_at = asked_at - lack() - 1
need(loader.is_alive(), "the load has stopped")
is_over.set()
group.lose_every_disk()
lost_at, acked = time.monotonic(), record[-1][1]

new = Restored(group)
print(new.said.stdout)
if kind == "minio":
    minio.mc("rm", "--recursive", "--force", "--versions", f"m/lake/eu/group-{group.id}/")
else:
    shutil.rmtree(f"{files}/group-{group.id}")
new.found()
counts, wrong = [], 0
for name in names:
    seq = 0
    while True:
        status, page = get(new, f"sessions/{gateway.sessions[name]}/reports?from={seq}")
        if status != 200 or not page["reports"]:
            wrong += status not in (200, 410)
            break
        for it in page["reports"]:
            wrong += base64.b64decode(it["payload"]) != report(name, seq)
            seq += 1
    counts.append(seq)
    # A span of dates that reaches to the disaster needs the reports that were lost.
    wrong += not new.query(name, "--since", "1h")[1] if name == names[0] else 0
owed = max((count for at, count in record if at <= safe_at), default=0)
lost_s = lost_at - max((at for at, count in record if count <= min(counts)), default=began)
is_back = bool(new.query("erased", "--skip-lost")[0])
verdict(
    wrong or is_left or is_back or not 0 < owed <= min(counts) or max(*lacks, lost_s) > ALLOWED_S,
    f"of {acked} reports a vehicle, at least {min(counts)} are left and {owed} were promised: {lost_s:.0f} s are lost. "
    f"The metric reached {max(lacks):.0f} s. Wrong answers: {wrong}. Erased bytes left: {is_left}, restored: {is_back}",
)
