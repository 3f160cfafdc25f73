"""`docs/commands.md`: an `abandoned` command is one that "the vehicle may have", and "can still become `done`".

A tracker's gateway fetches a command, and the tracker carries it out. Its receipt is late, so the command expires and is
`abandoned`. The sender repeats `command send`, which the guide calls safe. It is told that the command ended "without
being done", and to use a new key. It does, and the tracker is given the same work again.

With --control the receipt is prompt.
"""

import base64
import sys
import time

import https
from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--gateway", "depot")
ask = lambda method, path, body=...: https.call(
    group, 5, "credentials/depot.gateway", method, f"/v1/{path}", body
)[1]
session, work = ask("GET", "vehicles/van")["session"], []
relay = lambda **errand: ask("POST", "commands/relay", {"vehicles": [{"session": session, **errand}]})
send = lambda key: group.run(
    "command", "send", "van", "--key", key, "--payload", "dispense 40 litres", "--expires", "10s"
)


def carry_out():
    """Gives the receipt."""
    for it in relay(fetch=True)["commands"]:
        work.append(base64.b64decode(it["payload"]))
        return {"id": it["id"], "digest": it["digest"], "outcome": "done", "result": "b2s="}


need(not send("order-17").returncode, "the command is refused")
receipt = need(carry_out(), "it is not offered")
if "--control" in sys.argv:
    relay(receipt=receipt)
time.sleep(12)
repeat = send("order-17")
print("the repeat:", repeat.returncode, repeat.stdout, repeat.stderr)
need("--control" in sys.argv or repeat.returncode, "the repeat passes for a success")
if "without being done" in repeat.stderr:
    need(not send("order-17-again").returncode, "the advice fails")
relay(receipt=receipt)
carry_out()
print(group.must("command", "status", "van"))
verdict(len(work) > 1, f"a sender that followed the advice had the work done {len(work)} times")
