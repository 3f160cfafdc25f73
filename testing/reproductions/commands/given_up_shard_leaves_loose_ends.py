"""Shards 0 to 2 lose all five replicas, and are given up.

With no argument: `vehicles`, `recover` and `root retire` must go on for the other shards.
With `status`, `name` or `archive`, it checks one of the things that need a leader of such a shard.
With `list`, a plain `vehicles` must succeed.
With `cure`, their backups are from before a fresh rekey, and must count only on the operator's word."""

import glob
import sys

from erasure_rig import erase_now
from group import verdict
from https import call
from restore_rig import Fleet

group = Fleet([1] * 10).found().with_archive()
group.enroll("van", "s9")
group.enroll("gone", "s1")
assert group.report("gone", ["a"], patience=90)
if "archive" in sys.argv or "cure" in sys.argv:
    group.await_archived()
group.power_off(*range(1, 6))
if "cure" in sys.argv:
    group.run("rekey", "--fresh", timeout=20)  # It cannot finish without those shards.
    unasked = group.run("unsafe-recover", *range(1, 6), "--yes", timeout=40)
    if unasked.returncode == 0:
        verdict(True, "a backup that a thief could have forged was taken unasked")
    assert "--trust-earlier-backups" in group.run("status").stdout
    group.must("unsafe-recover", "--trust-earlier-backups", "--yes")
    read = group.run("query", "gone", "--format", "text")
    verdict(read.stdout != "a\n", f"on the operator's word, a query gave {read.stdout!r}")
group.must("unsafe-recover", *range(1, 6), "--yes")

if "status" in sys.argv:
    verdict(group.run("status", "--wait", timeout=20).returncode, "`status --wait` did not succeed")
if "name" in sys.argv:
    status, said = call(group, 6, "admin", "GET", "/v1/vehicles/gone")
    assert status
    other = call(group, 6, "admin", "GET", "/v1/vehicles/in-no-backup")
    verdict((200, None) in [(status, said), other], f"the API says {status} {said}, and of another {other}")
if "archive" in sys.argv:
    read = group.run("query", "gone", "--format", "text")
    if read.stdout != "a\n" or not read.returncode:
        verdict(True, f"a query must give the archived report, and then fail: {read}")
    done = erase_now(group, "gone")
    left = glob.glob(f"{group.lake}/**/*.parquet", recursive=True)
    read = group.run("query", "gone", "--format", "text")
    verdict(done.returncode or read.stdout, f"{len(left)} objects are left: {done.stderr.strip()} {read}")

listed = group.run("vehicles")
if "van" not in listed.stdout or "all are listed but" not in listed.stderr:
    verdict(True, f"`vehicles` said: {listed.stderr}")
if "list" in sys.argv:
    verdict(listed.returncode, f"`vehicles` ended with {listed.returncode}")
rest = group.run("vehicles", "--without-given-up")
as_stream = {"Accept": "application/x-ndjson"}
status, lines = call(group, 6, "admin", "GET", "/v1/vehicles?without_given_up=true", headers=as_stream)
if (
    "--without-given-up" not in listed.stderr
    or rest.returncode
    or "van" not in rest.stdout
    or status != 200
    or "van" not in str(lines)
):
    verdict(True, f"the rest cannot be listed: {rest.stderr} {status} {lines}")
assert "given up" in group.run("query", "in-no-list").stderr
group.must("recover")
group.must("root", "roll", f"{group.dir}/successor/root-1.key")
group.must("credential", "issue", "admin", "later", "--out", f"{group.root}/later")
for server in range(6, 11):
    group.must("credential", "issue", "server", server, "--out", f"{group.dir}/servers/{server}", "--yes")
    group.kill(server)
    group.start(server)
assert group.report("van", ["a"], patience=90)
done = group.run("root", "retire", "--yes", "--credentials", f"{group.root}/later")
verdict(done.returncode, f"`root retire` ended with {done.returncode} {done.stderr}")
