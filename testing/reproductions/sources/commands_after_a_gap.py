"""Running servers are copied, shards/ before log/, across a flush. After that flush a van gives a result, another command is queued, a
third van gets a new key, and a report comes. Every copied log has all of those. --control: the flush comes before the copy."""

import base64
import json
import shutil
import time

from group import need, noise, verdict
from sources_rig import CONTROL, Group, say


def receive(g, van, how="cat"):
    return g.run("receive", van, "--to", g.addresses(min(g.servers))[0], "--exec", how, "--patience", 60)


def box(g, van):
    return [
        (it["state"], base64.b64decode(it.get("result") or "").decode())
        for it in map(json.loads, g.must("command", "status", van, "--json").splitlines())
    ]


g = Group([1] * 5).found()
g.must("credential", "issue", "sender", "dispatch")
for it in "van", "mended":
    g.enroll(it)
need(g.report("van", noise(20, 100)), "acks")
g.must("command", "send", "van", "--key", "1", "--payload", "unlock")
CONTROL and g.must("compact")
time.sleep(2)
copies = {it: f"{g.root}/copy{it}" for it in g.servers}
for s, copy in copies.items():
    shutil.copytree(g.data(s), copy, ignore=shutil.ignore_patterns("log", "*.partial"))
CONTROL or g.must("compact")
time.sleep(2)
receive(g, "van").check_returncode()
g.must("command", "send", "van", "--key", "2", "--payload", "lock")
g.must("enroll", "mended", "--replace")
need(g.report("mended", ["new-key"]), "acks")
g.enroll("late")
need(g.report("late", ["late"]), "acks")
need(g.report("van", ["after-the-gap"]), "acks")
before = box(g, "van")
time.sleep(2)
g.stop()
for s, copy in copies.items():
    shutil.copytree(f"{g.data(s)}/log", f"{copy}/log")
g.must_restore("--revoked", "/dev/null", disks=list(copies.values()))
need("after-the-gap" in g.query("van", "--skip-lost")[0], "the later report")
say(g, "vehicles")
for it in "late", "mended":
    print(it, g.report(it, ["more"], patience=10), g.query(it, "--skip-lost"))
after = box(g, "van")
say(g, "command", "release", "--held")
print(receive(g, "van"))
say(g, "command", "status", "van")
verdict(after != [("done", "unlock"), ("held", "")], f"the mailbox was {before}, and is {after}")
