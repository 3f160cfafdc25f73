"""A rollout at a low --rate has one vehicle in each call. Its totals must count them all once mailboxes have forgotten
it. A command for too few vehicles is not counted then, so `command totals` must say "at least", and exit 3."""

import json
from pathlib import Path

from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")


def listing(numbers):
    path = Path(group.root, "names.csv")
    path.write_text("name,home\n" + "".join(f"van-{n},s1\n" for n in numbers))
    return path


def send(numbers, setting, *more):
    group.must("command", "send", "--vehicles", listing(numbers), "--setting", setting, "--payload", *more)


group.must("enroll", "--csv", listing(range(20)), "--out", f"{group.root}/out")
send(range(20), "mode", "new", "--key", "slow", "--rate", 10)
send(range(8, 12), "mode", "few", "--key", "few")
for nth in range(34):
    send(range(10), "mode", nth)
send(range(20), "mode", "last")
need(len(group.must("command", "status", "van-9", "--json").splitlines()) == 33, "a mailbox to forget")
slow = json.loads(group.must("command", "totals", "--key", "slow", "--json"))
few, as_json = (group.run("command", "totals", "--key", "few", *it) for it in ([], ["--json"]))
told = few.returncode, few.stdout.strip(), as_json.returncode, json.loads(as_json.stdout).get("at_least")
verdict(
    slow != {"states": {"replaced": 20}, "at_least": False} or told != (3, "at least 2 replaced", 3, True),
    f"of 20: {slow}; of 4: {told}",
)
