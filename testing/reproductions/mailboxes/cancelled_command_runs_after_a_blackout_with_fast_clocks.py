"""P221: a cancel that succeeds is final. P316: results are kept for 7 days. "Wrong clocks can only misdate reports."

One command is done, and another is cancelled. After a power cut the servers boot with clocks that are ten days fast,
and those are put right 10 s later. The mailbox has then forgotten both. The result is gone, and the repeat that the
guide calls safe (same key, same folder, same signed bytes) queues the cancelled command, which the van carries out.

With --control the power cut happens, and the clocks are right.
"""

import json
import sys
import time

from group import need, verdict
from rig import Rig

group, servers = Rig([2, 2, 1], shim=True).found(), range(1, 6)
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
receive = lambda: (
    group.run("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat >&2; echo the-result").stderr
)
send = lambda key, text: group.run("command", "send", "van", "--key", key, "--payload", text)
states = lambda: [
    (it["state"], it.get("result"))
    for it in map(json.loads, group.run("command", "status", "van", "--json").stdout.splitlines())
]

need(
    send("order-16", "read the odometer").returncode == 0 and "odometer" in receive(),
    "the first command is not done",
)
need(send("order-17", "UNLOCK THE DOORS").returncode == 0, "the second is not queued")
group.must("command", "cancel", "van", "--key", "order-17")
print("before:", before := states())
need([it[0] for it in before] == ["done", "cancelled"], "the states are not done and cancelled")

group.power_off(*servers)
if "--control" not in sys.argv:
    group.dial("clock", 10 * 86400, *servers)
group.start(*servers)
group.await_answers(*servers)
time.sleep(10)
group.dial("clock", "", *servers)
time.sleep(8)
group.await_health()

print("after:", after := states())
repeat = send("order-17", "UNLOCK THE DOORS")
print("the repeat: exit", repeat.returncode, repeat.stdout, repeat.stderr)
print("the van:", done := receive())
wrongs = ["the van carried out a command whose cancel had succeeded"] * ("UNLOCK" in done)
wrongs += ["a result that was saved half a minute ago is gone"] * (before[0] not in after)
verdict(wrongs, "; ".join(wrongs) or "the cancel was final, and the result was kept")
