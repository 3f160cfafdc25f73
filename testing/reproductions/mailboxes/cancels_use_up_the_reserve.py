"""One sender cancels ids that it never sent, until their bars fill a shard, and then sends what its reserve allows.
Another sender's first command must still be queued."""

import json
import os
from pathlib import Path

from every_call import signed_command
from group import Group, need, verdict, wait_for
from https import call

group = Group([2, 2, 1]).found()
for name in "rogue", "dispatch":
    group.must("credential", "issue", "sender", name)
listing, out = Path(group.root, "names.csv"), Path(group.root, "out")
listing.write_text("name,home\n" + "".join(f"van-{n},s1\n" for n in range(12_000)))
group.must("enroll", "--csv", listing, "--out", out, timeout=600)
status = "command", "status", "--vehicles", listing, "--json", "--id", "0" * 32
sessions = [json.loads(it)["session"] for it in group.run(*status).stdout.splitlines()]
sessions = [it for it in sessions if it.startswith("0000")]
need(len(sessions) > 5000, "enough vehicles in one shard")


def refusals(sender, path, body):
    answers = []

    def is_answered():
        answers.append(call(group, 1, f"credentials/{sender}.sender", "POST", f"/v1/{path}", body))
        return answers[-1][0] == 200

    wait_for(f"an answer to {path}", is_answered)
    return {it["reason"] for it in answers[-1][1]["refused"]}


for nth in range(2000):
    vehicles = sessions[nth % 5 * 1000 :][:1000]
    if "no_room" in refusals("rogue", "commands/cancel", {"id": os.urandom(16).hex(), "vehicles": vehicles}):
        break
rogue = "--credentials", f"{group.dir}/credentials/rogue.sender"
group.run("command", "send", "--vehicles", listing, "--payload", "x", *rogue)
for session in sessions[:100]:
    done = group.run("command", "send", session, "--payload", "x", *rogue)
    if done.returncode:
        need("no room" in done.stderr, done.stderr)
        break
refused = refusals("dispatch", "commands", signed_command(group, sessions[-1]))
verdict(refused == {"no_room"}, f"after {nth} cancels, another sender's command was refused for {refused}")
