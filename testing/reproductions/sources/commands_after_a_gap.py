"""Running servers are copied, shards/ before log/, across a flush. After that flush a van gives two results, another command is queued,
and a second van gets a new key. Every copied log has all of those, and the restore must keep them. A third van's key is replaced in the
gap, so its old key must not work again.

--erase: the van is erased first, which must spare its later mail. --connect: the new key is last used only to connect.
--quiet: no report comes after the flush. --control: the flush comes before the copy."""

import base64
import json
import shutil
import sys

from group import need, noise, verdict
from sources_rig import CONTROL, Group, is_acknowledged, say, tracker

QUIET, ERASES = "--quiet" in sys.argv, "--erase" in sys.argv


def receive(g, van):
    g.must("receive", van, "--to", g.addresses(min(g.servers))[0], "--exec", "cat", "--patience", 120)


def box(g, van):
    return [
        (it["state"], base64.b64decode(it.get("result") or "").decode())
        for it in map(json.loads, g.must("command", "status", van, "--json").splitlines())
    ]


def send(g, payload):
    g.must("command", "send", "van", "--key", payload, "--payload", payload)


g = Group([1] * 5).found()
g.must("credential", "issue", "sender", "dispatch")
for it in "van", "mended", "stolen":
    g.enroll(it)
thief = tracker(g, "stolen")
need(g.report("van", noise(20, 100), patience=120), "acks")
ERASES or send(g, "first")
g.must("compact")
need(g.report("van", ["in the gap"], patience=120), "acks")
ERASES or send(g, "second")
g.must("enroll", "stolen", "--replace")
CONTROL and g.must("compact")
copies = {it: f"{g.root}/copy{it}" for it in g.servers}
with g.paused():
    for server, copy in copies.items():
        shutil.copytree(g.data(server), copy, ignore=shutil.ignore_patterns("log", "*.partial"))
CONTROL or g.must("compact")
if ERASES:
    g.must("erase", "van", "--yes")
    send(g, "first"), send(g, "second")
receive(g, "van")
send(g, "after the gap")
g.must("revoke", "mended")
g.must("enroll", "mended", "--replace")
for it in () if QUIET else ("mended", "stolen", "van"):
    need(g.report(it, ["after the gap"], patience=120), "acks")
if "--connect" in sys.argv:
    receive(g, "mended")
g.stop()
for server, copy in copies.items():
    shutil.copytree(f"{g.data(server)}/log", f"{copy}/log")

done = g.must_restore("--revoked", "/dev/null", disks=list(copies.values()))
print("the restore met a gap:", "after a gap" in done.stderr + done.stdout)
faults = []
if (after := box(g, "van")) != [("done", "first"), ("done", "second"), ("held", "")]:
    faults.append(f"the mailbox is {after}")
say(g, "command", "release", "--held")
receive(g, "van")
if box(g, "van")[-1:] != [("done", "after the gap")]:
    faults.append("the last command is never done")
if not is_acknowledged(g, tracker(g, "mended"), patience=120):
    faults.append("a key that every log has is refused")
if not QUIET and is_acknowledged(g, thief):
    faults.append("a key that was replaced in the gap works again")
verdict(faults, "; ".join(faults) or "the restore has kept the commands, the results and the new key")
