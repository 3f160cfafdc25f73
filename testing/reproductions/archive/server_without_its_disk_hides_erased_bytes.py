"""Server 5 starts while its disk is not mounted, and joins on the empty folder. `erase --now` then says that
the bytes are gone from the group's servers, while that disk has them. With --control the disk is mounted."""

import os
import sys
from pathlib import Path

from group import noise, verdict
from rig import Rig
from sources_rig import CONTROL, say

g = Rig([2, 2, 1]).found()
g.must("enroll", "van")
if not g.send("van", secret := noise(1, 40), 1):
    sys.exit("set-up failed: no ack")
g.await_health()
g.power_off(5)
disk = g.data(5) if CONTROL else f"{g.root}/unmounted"
os.rename(g.data(5), disk)
os.makedirs(g.data(5), exist_ok=True)
g.start(5)
say(g, "status", "--wait", "--timeout", "30s")
done = say(g, "erase", "van", "--now", "--yes", timeout=60)
left = [it.name for it in Path(disk).rglob("*") if it.is_file() and secret[0].encode() in it.read_bytes()]
if done.returncode:
    assert "a former disk of server 5" in done.stderr, done
    assert "former disk of server 5" in (said := g.must("declare-wiped", 5)), said
    g.must("erase", "van", "--now", "--yes", timeout=120)
verdict(
    not done.returncode and left,
    f"`erase --now` exited {done.returncode}, and the disk has the report in {left}",
)
