"""Adds to rig.py what the scripts about the object store share: an S3 bucket in memory that can copy, list
in pages and take multipart uploads; regions; cold copies; and groups that are restored."""

import atexit
import glob
import http.server
import json
import os
import random
import re
import shutil
import subprocess as sp
import sys
import tempfile
import threading
import time
import urllib.parse
from xml.sax.saxutils import escape

from group import claim_network, pieces_in, spread_for
from rig import Rig

os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="testsecret")


def until(condition, seconds, what=None):
    """With `what`, it is part of the set-up, and must come true."""
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.3)
    if what and not met:
        sys.exit(f"set-up failed: waited in vain for {what}")
    return met


class Bucket:
    """`hook(method, key, request)` may wait, and may return (status, body) in place of the true answer. A
    copy's method is COPY, and a listing's is LIST, with its prefix as the key. `bytes_per_s` slows each
    request's body, in either direction."""

    def __init__(self):
        self.objects, self.parts, self.hook, self.bytes_per_s, self.page = {}, {}, lambda *_: None, None, 1000
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
            log_message = lambda *_: None

            def answer(self):
                sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, body, extra = bucket.serve(self, sent)
                if bucket.bytes_per_s and self.command != "HEAD":
                    time.sleep((len(sent) + len(body)) / bucket.bytes_per_s)
                self.send_response(status)
                for name, value in {"ETag": '"x"', "Content-Length": len(body), **extra}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.command == "HEAD" or self.wfile.write(body)

            do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = answer

        http.server.ThreadingHTTPServer.request_queue_size = 256
        server = http.server.ThreadingHTTPServer(("127.77.31.9", 0), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"s3://lake?endpoint=http://127.77.31.9:{server.server_port}&region=x"

    def serve(self, request, sent):
        url, objects = urllib.parse.urlparse(request.path), self.objects
        key, query = (
            urllib.parse.unquote(url.path[len("/lake/") :]),
            dict(urllib.parse.parse_qsl(url.query, True)),
        )
        source = urllib.parse.unquote(request.headers.get("x-amz-copy-source", "")).lstrip("/")[
            len("lake/") :
        ]
        method = "COPY" if source else request.command if key else "LIST"
        if instead := self.hook(method, source or key or query.get("prefix", ""), request):
            return *instead, {}
        if method == "LIST":
            prefix, after = (
                query.get("prefix", ""),
                query.get("continuation-token") or query.get("start-after", ""),
            )
            found = sorted(
                (k, len(v)) for k, v in list(objects.items()) if k.startswith(prefix) and k > after
            )
            row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
            body = "".join(row.format(escape(k), size) for k, size in found[: self.page])
            if "delimiter" in query:
                body = "".join(
                    f"<CommonPrefixes><Prefix>{it}/</Prefix></CommonPrefixes>"
                    for it in {k.split("/")[0] for k, _ in found}
                )
            elif len(found) > self.page:
                body += f"<NextContinuationToken>{escape(found[self.page - 1][0])}</NextContinuationToken>"
            return 200, f"<ListBucketResult>{body}</ListBucketResult>".encode(), {}
        if "uploads" in query:
            self.parts[upload := str(random.getrandbits(60))] = {}
            return (
                200,
                f"<InitiateMultipartUploadResult><UploadId>{upload}</UploadId></InitiateMultipartUploadResult>".encode(),
                {},
            )
        if upload := query.get("uploadId"):
            if (parts := (self.parts.get if method == "PUT" else self.parts.pop)(upload, None)) is None:
                return 404, b"<Error><Code>NoSuchUpload</Code></Error>", {}
            if method == "PUT":
                parts[int(query["partNumber"])] = sent
                return 200, b"", {}
            if method == "POST":
                objects[key] = b"".join(parts[it] for it in sorted(parts))
            return 200, b'<CompleteMultipartUploadResult><ETag>"x"</ETag></CompleteMultipartUploadResult>', {}
        if method == "PUT":
            if request.headers.get("If-None-Match") and key in objects:
                return 412, b"", {}
            objects[key] = sent
            return 200, b"", {}
        if method == "DELETE":
            objects.pop(key, None)
            return 200, b"", {}
        if (body := objects.get(source or key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        if method == "COPY":
            objects[key] = body
            return 200, b'<CopyObjectResult><ETag>"x"</ETag></CopyObjectResult>', {}
        if span := re.match(r"bytes=(\d+)-(\d+)", request.headers.get("Range", "")):
            first, last = int(span[1]), min(int(span[2]), len(body) - 1)
            return 206, body[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(body)}"}
        return 200, body, {}

    def names(self, part=".parquet"):
        return sorted(it for it in list(self.objects) if part in it and not it.endswith(".receipt"))


def plan_of(group, sites, regions):
    plan = spread_for(sites)
    for n in range(1, len(sites) + 1):
        plan += f'[[site]]\nname = "s{n}"\nlocation = [{n}.0, 0.0]\n' + (
            f'region = "{regions[n - 1]}"\n' if regions else ""
        )
    for site, servers in enumerate(sites, 1):
        for _ in range(servers):
            group.count += 1
            vehicles, peers, api = group.addresses(group.count)
            plan += f'[[server]]\nsite = "s{site}"\ndata_dir = "{group.data(group.count)}"\n'
            plan += f'listen = {{ vehicles = "{vehicles}", peers = "{peers}", api = "{api}" }}\n'
    open(f"{group.root}/plan.toml", "w").write(plan)
    return f"{group.root}/plan.toml"


class Fleet(Rig):
    """`regions`, if given, names that of each site."""

    def __init__(self, sites=(1,) * 5, regions=None, **options):
        super().__init__(sites, **options)
        if regions:
            shutil.rmtree(self.dir)
            self.count = 0
            self.must("init", plan_of(self, sites, regions))
            for server in range(1, self.count + 1):
                self.tune(server)

    @property
    def id(self):
        return "%016x" % json.load(open(f"{self.dir}/founding.json"))["group"]

    def unmetered(self):
        self.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
        return self

    def enroll(self, name, home="s1"):
        return re.search(r"\b[0-9a-f]{16}\b", self.must("enroll", name, "--home", home)).group()

    def report(self, name, lines, home=None, patience=30):
        """Sends as the vehicle that `home`, or else this group, enrolled. Returns whether all were
        acknowledged."""
        credentials = glob.glob(f"{(home or self).dir}/vehicles/{name}/*.json")[0]
        to, text = self.addresses(min(self.servers))[0], "".join(f"{line}\n" for line in lines)
        return (
            self.run(
                "send",
                "--credentials",
                credentials,
                "--to",
                to,
                "--patience",
                patience,
                input=text,
                timeout=300,
            ).returncode
            == 0
        )

    def query(self, name, *options):
        """The reports, and the error if there was one."""
        done = self.run("query", name, "--format", "text", *options, timeout=60)
        return done.stdout.split(), done.returncode and done.stderr.strip()

    def await_archived(self):
        """Until no server has a piece of history on its own disk."""
        self.must("compact")
        until(
            lambda: not any(pieces_in(f"{self.data(it)}/shards/*") for it in self.servers),
            120,
            "archiving",
        )

    def take_cold_copy(self):
        self.copied = list(self.servers)
        self.power_off(*self.copied)
        for server in self.copied:
            sp.run(["cp", "-a", self.data(server), f"{self.root}/copy{server}"], check=True)
        self.start(*self.copied)
        self.await_health()

    def return_to_cold_copy(self):
        running = list(self.servers)
        self.power_off(*running)
        for server in running:
            shutil.rmtree(self.data(server))
        for server in self.copied:
            sp.run(["cp", "-a", f"{self.root}/copy{server}", self.data(server)], check=True)
        self.start(*self.copied)
        until(lambda: self.status().get("condition"), 60, "the servers to start")


class Restored(Fleet):
    """The group that `restore` founds on other addresses, from the stores at `urls`. `said` is that
    command's outcome."""

    def __init__(self, old, *urls, sites=(1,) * 5, regions=None, options=("--yes",)):
        self.root, self.tuning, self.servers, self.shim = tempfile.mkdtemp(), old.tuning, {}, None
        self.dir, self.net = f"{self.root}/group", claim_network()
        atexit.register(self.close)
        self.count = old.count
        sources = [word for url in urls for word in ("--from", url)]
        self.said = self.run(
            "restore",
            "--trust-clock",  # That of a Bucket stands still.
            *["--despite-running"] * bool(old.servers and "--rehearse" not in options),
            "--old-dir",
            old.dir,
            *sources,
            "--plan",
            plan_of(self, sites, regions),
            *options,
            timeout=300,
        )

    def found(self):
        if self.said.returncode:
            sys.exit(f"set-up failed: restore: {self.said.stderr}")
        ids = sorted(map(int, os.listdir(f"{self.dir}/servers")))
        for server in ids:
            self.tune(server)
        self.start(*ids)
        self.must("bootstrap")
        self.await_health()
        return self
