"""The release that is given leaves commands in every state, some in a checkpoint and some in the log, and then loses power.
Today's programs take over its mailboxes, its sender's credentials, its cursor of the feed, and an inbox with a command in hand.
With `restored`, they restore the group from those disks, which holds the pending commands."""

import base64
import json
import os
import subprocess as sp
import sys

from group import need, verdict
from previous_release import previous
from restore_rig import Fleet

VANS = "early", "late"
FIELDS = "id", "state", "sender", "setting", "result", "issued_ms", "expires_ms"


def mailbox(van):
    letters = map(json.loads, group.must("command", "status", van, "--json").splitlines())
    return [{field: it.get(field) for field in FIELDS} for it in letters]


def send(van, key, *options):
    group.must("command", "send", van, "--key", key, "--payload", key, *options)


def receive(van, program):
    return group.run("receive", van, "--to", group.addresses(1)[0], "--patience", 90, "--exec", program)


def results_since_the_cursors():
    """To a file, since a pipe confirms nothing."""
    with open(f"{group.root}/feed", "a+") as output:
        start = output.tell()
        sp.run(group.command("command", "feed", "--cursors", cursors), stdout=output, check=True)
        output.seek(start)
        letters = map(json.loads, output.read().splitlines())
    return sorted(base64.b64decode(it["result"]).decode() for it in letters if it["state"] == "done")


def fill(van):
    group.enroll(van)
    need(group.report(van, ["hello"], patience=90), "an ack")
    send(van, "done")
    receive(van, "cat").check_returncode()
    send(van, "in-hand")
    need(receive(van, "false").returncode, "a command that is left unfinished")
    send(van, "cancelled")
    group.must("command", "cancel", van, "--key", "cancelled")
    for value in "replaced", "setting":
        send(van, value, "--setting", "route")
    send(van, "queued")


group = Fleet([1] * 5, binary=previous(release=sys.argv[1])).found()
cursors = f"{group.root}/cursors"
group.must("credential", "issue", "sender", "dispatch")
fill("early")
group.must("compact")
fill("late")
need(results_since_the_cursors() == ["done"] * 2, "the first results")
before = {van: mailbox(van) for van in VANS}
need(all(len(it) == 6 for it in before.values()), before)
group.power_off(*group.servers)

if "restored" in sys.argv:
    group.install(Fleet.binary)
    group.must_restore("--revoked", os.devnull)
    for letter in sum(before.values(), []):
        letter["state"] = "held" if letter["state"] in ("queued", "offered", "received") else letter["state"]
else:
    group.start(1, 2, 3, 4, 5)
    group.migrate()
    group.await_health()
after = {van: mailbox(van) for van in VANS}
if after != before:
    verdict(True, f"the mailboxes were {before}, and are {after}")

if "restored" in sys.argv:
    group.must("command", "release", "--held")
for van in VANS:
    if "restored" not in sys.argv:
        send(van, "done")  # A repeat, which must not be done again.
        send(van, "new")
    receive(van, f"tee -a {group.root}/{van}").check_returncode()
pending = ["in-hand", "setting", "queued"] + ["new"] * ("restored" not in sys.argv)
done = [open(f"{group.root}/{van}").read() for van in VANS]
# After a restore the feed gives every command again.
expected, fed = sorted(2 * (pending + ["done"] * ("restored" in sys.argv))), results_since_the_cursors()
verdict(
    done != ["".join(pending)] * 2 or fed != expected, f"the vans then did {done}, and the feed gave {fed}"
)
