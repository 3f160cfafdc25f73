"""Erases vehicles from a large archived segment, in two purges, and counts the bytes that the servers move.
    purge_moves_the_whole_archive.py STORE [VEHICLES REPORTS_EACH REPORT_BYTES ERASED_IN_A_PURGE]

STORE is `folder`, `bucket`, a flaw of lib/copying_bucket.py, or the URL of a real bucket that has versioning.
BROKEN if a purge reads and writes more than 0.6 of the archive's bytes, its servers' trials of the store included. Writing it
again takes 3. A folder may read it once besides, as may a bucket if TAGS_DIFFER is set. A flawed bucket may take any number.
BROKEN too if any byte of an erased report is left, or if the group, or one restored from its store, lacks another."""

import glob
import os
import re
import subprocess as sp
import sys
import time
import urllib.parse
from pathlib import Path

from pyarrow import BufferReader, parquet

from copying_bucket import CopyingBucket
from erasure_rig import count_in, query
from group import need, verdict, wait_for
from readers_rig import Gateway
from stores_rig import Fleet, Restored
from traffic import archive_and_rest, counted, feed, save

STORE = sys.argv[1]
IS_FLAWED = STORE not in ("folder", "bucket") and not STORE.startswith("s3:")
VEHICLES, EACH, SIZE, ERASED = map(int, sys.argv[2:] or [1200, 160 if IS_FLAWED else 400, 300, 2])


def get(endpoint: str, path: str) -> bytes:
    key = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    signed = [
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "--user",
        key,
        "-H",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
    ]
    return sp.run(["curl", "-sf", *signed, f"{endpoint}/{path}"], capture_output=True, check=True).stdout


def all_in_the_store() -> list[bytes]:
    """Each version of each object of reports, and what can be seen of unfinished uploads."""
    if bucket:
        parts = [it for upload in list(bucket.parts.values()) for it in upload.values()]
        return [*bucket.objects.values(), *bucket.earlier.values(), *parts]
    if STORE == "folder":
        return [Path(it).read_bytes() for it in glob.glob(f"{url}/*/shard-*/*")]
    where = urllib.parse.urlparse(url)
    endpoint = urllib.parse.parse_qs(where.query)["endpoint"][0]
    listing = get(endpoint, f"{where.netloc}?prefix={where.path.strip('/')}&versions=").decode()
    need("<IsTruncated>true" not in listing, "the bucket has too many versions")
    found = []
    for version in re.findall("<Version>(.*?)</Version>", listing, re.DOTALL):
        key, number = (re.findall(f"<{it}>(.*?)</{it}>", version)[0] for it in ("Key", "VersionId"))
        if key.endswith(".parquet") and f"group-{group.id}/" in key:
            found.append(get(endpoint, f"{where.netloc}/{key}?versionId={number}"))
    return found


group = Fleet().found()
group.must("autosplit", "off")
is_a_mock = STORE != "folder" and not STORE.startswith("s3:")
bucket = CopyingBucket(STORE if IS_FLAWED else "") if is_a_mock else None
url = bucket.url if bucket else STORE
if STORE == "folder":
    os.mkdir(url := f"{group.root}/lake")
gateway = Gateway(group)
gateway.enroll([f"van-{n}" for n in range(VEHICLES)], "s1")
save(gateway, EACH, SIZE)
archived = archive_and_rest(group, url)
need(archived > VEHICLES * EACH * SIZE, f"only {archived} bytes were archived")
is_read_back = STORE == "folder" or "TAGS_DIFFER" in os.environ
allowed = archived * (10**6 if IS_FLAWED else 1.6 if is_read_back else 0.6)

faults, erased = [], []
for purge in range(2):
    names = [f"van-{purge * ERASED + n}" for n in range(ERASED)]
    erased += [report for name in names for report in gateway.saved.pop(name)]
    for name in names[1:]:
        group.must("erase", name, "--yes")
    metrics = "read_bytes_total", "written_bytes_total", "requests_total"
    before, began = [counted(group, it) for it in metrics], time.monotonic()
    group.must("erase", names[0], "--yes", "--now", timeout=600)
    read, written, requests = (counted(group, it) - was for it, was in zip(metrics, before))
    stored = all_in_the_store()
    left = sum(count_in(it, erased) for it in stored)
    need(sum(map(len, stored)) > 0.9 * archived, "the store could not be searched")
    print(
        f"of {archived / 1e6:.0f} MB, {read / 1e6:.1f} were read and {written / 1e6:.1f} written,",
        f"in {requests:.0f} requests and {time.monotonic() - began:.0f} s; {left} erased reports are left",
        flush=True,
    )
    faults += ["it moved too much"] * (read + written > allowed) + ["erased reports are left"] * (left > 0)
need(not bucket or STORE == "cannot-copy" or bucket.copied_bytes or faults, "no range was copied")

wanted = {gateway.sessions[name]: reports for name, reports in gateway.saved.items()}
if not IS_FLAWED:
    plain: dict[str, list[bytes]] = {}
    for body in filter(lambda it: it.startswith(b"PAR1"), stored):
        for row in parquet.read_table(BufferReader(body), columns=["session", "payload"]).to_pylist():
            plain.setdefault(f"{row['session']:016x}", []).append(row["payload"])
    faults += ["a Parquet reader finds other reports"] * (plain != wanted)
faults += ["the feed is wrong"] * (feed(group) != wanted)
some = list(gateway.saved)[:: VEHICLES // 10]
faults += [f"{it} is wrong" for it in some if query(group, it) != gateway.saved[it]]
if not IS_FLAWED:
    # Sweeps now read whole objects, and compare them with the manifest.
    before_sweeps = counted(group, "read_bytes_total")
    group.must("archive", "set", url, "--after", "1s", "--unprotected", "--yes")
    wait_for("two sweeps", lambda: counted(group, "read_bytes_total") > before_sweeps + archived * 0.6)
    group.await_health()
    group.kill(*group.servers)
    restored = Restored(group, url, options=("--yes", "--unprotected")).found()
    faults += [
        f"{it} is wrong once restored"
        for it in some
        if query(restored, gateway.sessions[it]) != gateway.saved[it]
    ]
verdict(faults, "; ".join(faults) or "only what had to change was moved, and all else is intact")
