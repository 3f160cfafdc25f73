"""full_server_keeps_whole_copies.py [retain]. Five servers have equal disks. While server 4 is away the
others write whole copies, and server 5, which writes its parity as well, fills first. Server 4 comes back.
history.md: "Those whole copies are coded and deleted once it is back". Coded, the history would leave most
of every disk free. `retain` is the control: a retention of ten years deletes nothing, but makes a full
server ask for checkpoints."""

import sys
import time

from group import verdict
from history_rig import mib, new_group, one_van_a_part, pieces, send_all

FULL, AWAY = 5, 4
group = new_group(capacity_mib=160, flush_bytes=1 << 20)
if "retain" in sys.argv:
    group.must("retain", "10years", "--yes")
vans = one_van_a_part(group)
level = lambda: (group.status()["servers"][FULL - 1].get("disk") or {}).get("level")


def show(label):
    status = group.status()
    print(
        f"[{label}] {status['condition']}; MiB of history on each disk:",
        [mib(pieces(group, s)) for s in range(1, 6)],
        *status["advice"][:2],
        sep="\n    ",
        flush=True,
    )


group.kill(AWAY)
while level() != "full":
    assert send_all(group, vans, 1000, patience=20)
show(f"server {AWAY} is away")
group.start(AWAY)
deadline = time.time() + 30
while level() == "full" and time.time() < deadline:
    time.sleep(2)
show(f"server {AWAY} is back")
is_acked = all(
    send_all(group, vans, 2000, patience=15) for _ in range(10)
)  # 15 MiB more for each disk, if it is coded.
deadline = time.time() + 45
while level() == "full" and time.time() < deadline:
    time.sleep(2)
is_stuck = level() == "full"
show("after more reports" if is_acked else "reports are refused")
verdict(
    is_stuck or not is_acked,
    f"with all five up, server {FULL} {'stays full of needless copies' if is_stuck else 'has room again'}, "
    f"and further reports are {'acknowledged' if is_acked else 'refused'}",
)
