"""With `autosplit off`, one shard gets five million vehicles with long names, and a server loses its disk. It must rejoin,
if need be with the setting that its log names. This takes about 15 GB of memory."""

import base64
import hashlib
import os
import re

import https
from group import Group, verdict
from stores_rig import until

group = Group([2, 2, 1]).found()
group.must("autosplit", "off")
group.must("enroll", "van", "--home", "s1")
done = 200, {"waiting_for": []}
for _ in range(5_000_000 // 4096):
    names = ["v" + base64.urlsafe_b64encode(os.urandom(48)).decode()[1:] for _ in range(4096)]
    ids = ["0000" + hashlib.sha256(it.encode()).hexdigest()[:12] for it in names]
    body = [{"name": a, "session": b, "public_key": "09" * 32} for a, b in zip(names, ids, strict=True)]
    until(lambda it=body: https.call(group, 1, "admin", "POST", "/v1/vehicles", it) == done, 120, "a call")
assert group.send("van", ["a"], via=1, patience=120)
group.must("compact", timeout=600)
group.await_health()


def advice():
    return re.search(r"too long|max_checkpoint_mib to (\d+)", open(f"{group.root}/server5.log").read())


group.restart_empty(5)
if not (mib := until(advice, 180, "the checkpoint to be refused")[1]):
    verdict(True, "server 5 cannot rejoin, and nothing says what to do")
group.kill(5)
group.edit(group.config(5), r"\[tuning\]", f"[tuning]\nmax_checkpoint_mib = {mib}")
group.start(5)
verdict(group.run("status", "--wait", timeout=300).returncode, f"with {mib} MiB, it was to rejoin")
