"""P316: a vehicle's last 32 done commands are kept for 7 days. P500: `erase --until` leaves the later results.

No fault. A van does 28 commands for its former driver, and 4 for the next. `erase --until` takes the first 28 results.
The van then does 4 more. Its mailbox now forgets the next driver's first 4 results, which are seconds old and among
its last 8, and keeps the 28 empty entries. A reader of the feed that was away meanwhile has lost those results.

With --control nothing is erased.
"""

import base64
import json
import sys
import time

from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
feed = lambda: group.run(
    "command", "feed", "--cursors", f"{group.root}/cursors", "--exec", f"cat >> {group.root}/fed"
)


def do(*texts):
    for text in texts:
        group.must("command", "send", "van", "--key", text, "--payload", text)
        group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat")


def results():
    listed = map(json.loads, group.must("command", "status", "van", "--json").splitlines())
    return [base64.b64decode(it.get("result") or "").decode() for it in listed]


need(group.send("van", ["the former driver's report"], via=1), "no ack")
do(*(f"former-{n}" for n in range(28)))
need(feed().returncode == 0, "the feed fails")
time.sleep(1.5)
handover = int(time.time() * 1000)
time.sleep(1.5)
do(*(earlier := [f"next-{n}" for n in range(4)]))
if "--control" not in sys.argv:
    print(group.must("erase", "van", "--until", handover, "--yes"))
need(set(earlier) <= set(results()), "the erasure itself took a later result")
do(*(later := [f"next-{n}" for n in range(4, 8)]))

print("the mailbox's results:", kept := results())
print("`command feed`: exit", (read := feed()).returncode, read.stderr)
missing = [it for it in earlier + later if it not in kept]
verdict(missing, f"of the van's last 8 results, {missing or 'none'} are gone")
