"""Queues one command for a fleet of parked vehicles, and times that, and meanwhile the reports of others that move.
The goal is a million in a minute, with no second's p99 over 500 ms. It also gives what those others' reports cost in
CPU before any command, and afterwards, when theirs are the only empty mailboxes.

Arguments: how many vehicles are parked, and how many reports a second the others make. Use a release build."""

import json
import subprocess as sp
import sys
import time
from pathlib import Path

from enrolment import enroll
from group import BINARY, Group, verdict

count, reports_per_s = map(int, sys.argv[1:])
group = Group([2, 2, 2])
for server in range(1, 7):
    group.edit(group.config(server), r"\Z", '\n[behind_router]\naddresses = ["127.0.0.1"]\n')
group.found().must("credential", "issue", "sender", "dispatch")
with open(listing := f"{group.root}/fleet.csv", "w") as file:
    file.write("name,session\n")
    file.writelines(f"{it['name']},{it['session']}\n" for it in enroll(group, "parked", count))
# A shard's mailboxes hold about 120,000.
open_shards = lambda: [it["id"]["shard"] for it in group.status()["shards"] if it["role"] == "open"]
while count / len(shards := open_shards()) > 100_000:
    for shard in shards:
        group.must("split", shard, timeout=600)
group.must("autosplit", "off")
group.await_health()

Path(workload := f"{group.root}/workload.toml").write_text(f"""
    name = "moving"
    seed = 1
    duration_s = 60
    audit = 0.01
    cluster = {{ sites = 3, servers_per_site = 2 }}
    group = [{{ name = "vans", count = {reports_per_s}, period_s = 1 }}]""")


def under_load(when, work=lambda: None):
    """Returns how long the work took, and the worst second's p99."""
    lab, out = [f"{BINARY}-lab", "--dir", group.dir], f"{group.root}/{when}"
    began = int(time.time()) + 10 + reports_per_s // 2000
    load = sp.Popen([*lab, "load", workload, "--start-at", str(began), "--out", out])
    time.sleep(began - time.time())
    work()
    took = time.time() - began
    assert load.wait() == 0
    sp.run([*lab, "check", out, "--out", f"{out}-verdict"], check=True)
    result = json.loads(Path(f"{out}-verdict/result.json").read_text())
    print(f"{when}: {result['cpu_us_per_report']:.1f} us of CPU a report", flush=True)
    return took, result["worst_second_p99_ms"]


_, calm = under_load("before")
send = ("command", "send", "--vehicles", listing, "--payload", "update")
took, busy = under_load("meanwhile", lambda: print(group.must(*send, timeout=900)))
under_load("afterwards")
verdict(
    count / took < 1_000_000 / 60 or busy >= 500,
    f"{count} queued in {took:.1f} s, in {len(shards)} shards; the worst second's p99 was {busy:.0f} ms, and {calm:.0f} ms before",
)
