"""A rollout's totals must count each vehicle once, as mailboxes forget its letters before, between and after two
splits, and through a blackout. One vehicle says that the command failed."""

import json
from pathlib import Path

from group import Group, need, verdict

group, seen = Group([2, 2, 1]).found(), []
group.must("credential", "issue", "sender", "dispatch")


def listing(numbers):
    path = Path(group.root, "names.csv")
    path.write_text("name,home\n" + "".join(f"van-{n},s1\n" for n in numbers))
    return path


def look():
    seen.append(json.loads(group.must("command", "totals", "--key", "update", "--json")))


def push_out(numbers):
    """A mailbox keeps its last 32 that were never offered."""
    for nth in range(34):
        group.must("command", "send", "--vehicles", listing(numbers), "--setting", "mode", "--payload", nth)
    kept = group.must("command", "status", f"van-{numbers[0]}", "--json")
    need(rollout not in kept, "the mailbox has not forgotten the rollout")
    look()


def split_the_largest():
    shards = [it for it in group.status()["shards"] if it["role"] == "open"]
    group.must("split", max(shards, key=lambda it: it["sessions"])["id"]["shard"])
    group.await_health()
    look()


group.must("enroll", "--csv", listing(range(60)), "--out", f"{group.root}/out")
group.must("enroll", "cab")
send = "command", "send", "--setting", "mode", "--payload", "new", "--key", "update"
group.must(*send, "--vehicles", listing(range(60)))
rollout = json.loads(group.must(*send, "cab", "--json"))["id"]
group.must("receive", "cab", "--to", group.addresses(1)[0], "--exec", "echo jammed; exit 100")
group.must("command", "send", "--vehicles", listing(range(60)), "--setting", "mode", "--payload", "newer")
look()
push_out(range(20))
split_the_largest()
push_out(range(20, 40))
split_the_largest()
group.kill(1, 2, 3, 4, 5)
group.start(1, 2, 3, 4, 5)
group.await_health()
push_out(range(40, 60))
exact = {"states": {"replaced": 60, "failed": 1}, "at_least": False}
verdict(any(it != exact for it in seen), f"the totals were {seen}")
