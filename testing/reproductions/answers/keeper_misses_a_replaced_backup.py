"""A listing that takes several pages can miss a backup that is replaced meanwhile. Here the listings of all backups
miss those of a split shard's children. `table --once` must not then take their vehicles from the parent, which knows
of no later revocation."""

import os
import pathlib
import urllib.parse

import pyarrow.parquet
from deltalake import DeltaTable

import s3
from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
session = group.enroll("van")
assert group.report("van", ["a"], patience=60)
group.with_archive().await_backups()
roots = set(group.backups())
group.must("split", int(session[:4], 16))
group.must("revoke", "van")
wait_for("the children's backups", lambda: len(group.backups()) == len(roots) + 2)
group.await_backups()
children = set(group.backups()) - roots
group.stop()
lake = pathlib.Path(group.lake)
files = [it for it in lake.rglob("*") if it.is_file() and "#" not in it.name]
s3.objects.update({str(it.relative_to(lake)): it.read_bytes() for it in files})


def get(self):
    url = urllib.parse.urlparse(self.path)
    query = urllib.parse.parse_qs(url.query)
    prefix, everything = query.get("prefix", [""])[0], dict(s3.objects)
    if "delimiter" in query:
        rests = [it[len(prefix) :] for it in everything if it.startswith(prefix)]
        folders = sorted({it.split("/")[0] for it in rests if "/" in it})
        rows = "".join(f"<CommonPrefixes><Prefix>{prefix}{it}/</Prefix></CommonPrefixes>" for it in folders)
        body = f"<ListBucketResult>{rows}</ListBucketResult>".encode()
        self.send_response(200), self.send_header("Content-Length", len(body)), self.end_headers()
        return self.wfile.write(body)
    missed = [it for it in everything if any(it.startswith(f"{prefix}{child}/") for child in children)]
    for key in missed if prefix.endswith("/backups/") else []:
        del s3.objects[key]
    send_response = self.send_response
    self.send_response = lambda status: (s3.objects.update(everything), send_response(status))
    self.answer()
    del self.send_response


s3.S3.do_GET = get
done = group.run_from(group.dir, "table", s3.URL, "--once")
assert done.returncode == 0
for key, body in s3.objects.items():
    os.makedirs((lake / key).parent, exist_ok=True)
    (lake / key).write_bytes(body)
live = DeltaTable(f"{lake}/group-{group.id}/vehicles").file_uris()
rows = [row for it in live for row in pyarrow.parquet.read_table(it).to_pylist()]
verdict([it["revoked"] for it in rows] != [True], f"the table of vehicles has {rows}")
