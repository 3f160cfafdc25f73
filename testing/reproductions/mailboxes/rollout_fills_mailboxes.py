"""One sender rolls a command out to 140,000 parked vehicles of one shard. While splits are off that fills the shard, and
another sender must still be able to unlock a door. Once they are on, the rollout must fit with no operator's help."""

import json
from pathlib import Path

from group import Group, is_refused, need, verdict, wait_for

COUNT = 140_000
group, faults = Group([2, 2, 1]).found(), []
group.must("autosplit", "off")
names, listed = Path(group.root, "names.csv"), Path(group.root, "listed.jsonl")
names.write_text("name,home\n" + "".join(f"parked-{n},s3\n" for n in range(COUNT)))
group.must("enroll", "--csv", names, "--out", listed, timeout=600)
group.must("enroll", "awake", "--home", "s3")
for sender in "updates", "dispatch":
    group.must("credential", "issue", "sender", sender)


def command(sender, *words):
    done = group.run(
        "command", *words, "--credentials", f"{group.dir}/credentials/{sender}.sender", timeout=900
    )
    print(sender, words[0], done.returncode, done.stdout[-200:], done.stderr[-300:], flush=True)
    return done


for nth in range(16):
    need(not command("updates", "send", "awake", "--payload", nth).returncode, "a mailbox fills too early")
need(
    is_refused(command("updates", "send", "awake", "--payload", 16), "mailbox is full"),
    "a mailbox has no limit",
)
rollout = "send", "--vehicles", names, "--payload", "x" * 20, "--expires", "30days", "--key", "update-1"
need(is_refused(command("updates", *rollout), "no room"), "the rollout does not fill its shard")

for vehicle in "awake", "parked-1", "parked-2", "parked-2":
    if command("dispatch", "send", vehicle, "--payload", "unlock the rear door").returncode:
        faults.append(f"another sender was refused for {vehicle}")
wait_for("status to tell of it", lambda: "mailboxes of 1 shard" in json.dumps(group.status()["advice"]))

group.must("autosplit", "on")
if command("updates", *rollout).returncode:
    faults.append("the rollout does not fit")
totals = command("updates", "totals", "--key", "update-1", "--json").stdout
if json.loads(totals or "{}") != {"states": {"queued": COUNT}, "at_least": False}:
    faults.append(f"its totals are {totals}")
identity = json.loads(command("updates", "status", "parked-1", "--json").stdout)["id"]
if not is_refused(command("dispatch", "totals", "--id", identity), "no mailbox has"):
    faults.append("another sender sees its totals")
verdict(bool(faults), "; ".join(faults) or "the rollout fits, and shut nobody out")
