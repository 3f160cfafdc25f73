"""The links between sites lose nothing at random and have room to spare, but buffer only 2 ms. Servers take the
packets that their own bursts overflow for random loss, and open stripes, which overflow the buffer more.
This counts that decision, and times nothing. It needs root, and `wrenfield-lab` beside WRENFIELD.

Usage: [BUFFER_MS]. As a control, give 100."""

import json
import subprocess as sp
import sys
import tempfile
from pathlib import Path

from group import BINARY, cannot_tell, need, verdict

BUFFER_MS = int(sys.argv[1]) if sys.argv[1:] else 2
WORKLOAD = f"""name = "short-buffer"
seed = 1
duration_s = 12
group = [{{ name = "vans", count = 500, period_s = 1, payload = [[1, 1000, 1000]] }}]
event = [{{ at_s = 1, do = "wan", mbit_s = 25, buffer_ms = {BUFFER_MS}, for_s = 11 }}]
cluster = {{ sites = 3, servers_per_site = 2, site_rtt_ms = [20, 60] }}
wan = {{}}
"""

if sp.run("unshare --net ip tuntap add mode tun", shell=True, capture_output=True).returncode:
    cannot_tell("it needs root, network namespaces, TUN devices and iproute2")

with tempfile.TemporaryDirectory() as root:
    workload, out = Path(root, "workload.toml"), Path(root, "out")
    workload.write_text(WORKLOAD)
    sp.run([Path(BINARY).with_name("wrenfield-lab"), "drill", workload, "--out", out], check=True)
    links = json.loads((out / "result.json").read_text())["wan"]["links"]
    begun = sum(it.read_text().count("so it gets more connections") for it in out.glob("logs/server-*.log"))

assert not any(it["lost"] for it in links), "random loss would be a good reason for stripes"
dropped = sum(it[way]["dropped"] for it in links for way in ("up", "down"))
# The usual load has about ten times as many dropped.
need(begun or sys.argv[1:] or dropped >= 1000, f"the buffers hardly overflowed, dropping {dropped} packets")
verdict(begun, f"stripes began {begun} times; buffers of {BUFFER_MS} ms dropped {dropped} packets")
