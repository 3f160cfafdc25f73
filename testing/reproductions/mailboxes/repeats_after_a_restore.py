"""A group is restored from a copy of its disks, and so loses the commands that were sent since.

cancelled  One had been cancelled. Its repeat must not be carried out, and a new command must be.
setting    The van had done a setting. Its repeat must not replace a newer value.
           Both are also repeated from a folder that has no record of them.
results    Vans had stored a command. Its result must go to its repeat, and to no other payload or sender under its id.
old        Likewise with the previous release's vans, whose receipts have only the id.
old-equal  With those, another sender gives the same payload.
old-twice  With those, another payload is sent under the id before a second restore. That must be refused.
old-anew   With those, the repeat is first tried from a folder that has no record. That must be refused.

With --control the restore is from the last disks."""

import json
import shutil
import subprocess as sp
import sys
from pathlib import Path

from group import BINARY, is_refused, need, verdict
from previous_release import previous
from sources_rig import Group
from steps import CONTROL, say

case = sys.argv[1]
tracker = previous(release="0.2.0") if case.startswith("old") else BINARY
group = Group([1] * 5).found()
ID = "17" * 16
done = Path(group.root, "done")


def command(*words, sender="dispatch"):
    return say(group, "command", *words, "--credentials", f"{group.dir}/credentials/{sender}.sender")


def receive(van, how=f"tee -a {done}"):
    server = group.addresses(min(group.servers))[0]
    words = group.command("receive", van, "--to", server, "--exec", how, "--patience", 60)[1:]
    return sp.run([tracker, *words], capture_output=True, text=True, check=False)


def restore(*flags, is_from_the_last_disks=CONTROL):
    group.stop()
    copies = [f"{group.root}/copy{it}" for it in range(1, 6)]
    group.must_restore("--revoked", "/dev/null", *flags, disks=None if is_from_the_last_disks else copies)
    shutil.copytree(f"{group.former}/group/credentials", f"{group.dir}/credentials", dirs_exist_ok=True)
    for name in "dispatch", "another", "elsewhere":
        shutil.copy(f"{group.dir}/admin/group.id", f"{group.dir}/credentials/{name}.sender")


def ensure_it_is_refused(reason, *words, sender="elsewhere"):
    tried = command(*words, sender=sender)
    if not CONTROL and not is_refused(tried, reason):
        verdict(True, f"it was signed anew: {tried.stdout}")


# `elsewhere` is a copy of the folder of `dispatch`. For each van: who sends what under the lost id, and whether it is then abandoned.
REPEATS = {
    "van": ("dispatch", "unlock", False),
    "payload": ("elsewhere", "lock", False),
    "abandoned": ("another", "lock", True),
    "sender": ("another", "unlock" if case in ("results", "old-equal") else "lock", False),
}
for name in "dispatch", "another":
    group.must("credential", "issue", "sender", name)
shutil.copytree(f"{group.dir}/credentials/dispatch.sender", f"{group.dir}/credentials/elsewhere.sender")
for van in REPEATS:
    group.enroll(van)
    group.binary = tracker  # No earlier release opens today's outbox.
    need(group.report(van, ["a"]), "acks")
    group.binary = BINARY
group.take_cold_copy()
first = "send", "van", "--key", "17", "--setting", "door", "--payload", "unlock"

if case == "cancelled":
    command(*first).check_returncode()
    command("cancel", "van", "--key", "17").check_returncode()
    restore()
    command("send", "van", "--key", "18", "--new", "--payload", "honk ").check_returncode()
    ensure_it_is_refused("give --new", *first)
    command(*first)
    receive("van").check_returncode()
    verdict(done.read_text() != "honk ", f"the van did: {done.read_text()}")
elif case == "setting":
    command(*first).check_returncode()
    receive("van").check_returncode()
    restore()
    command(
        "send", "van", "--key", "18", "--new", "--setting", "door", "--payload", " lock"
    ).check_returncode()
    ensure_it_is_refused("give --new", *first)
    command(*first)
    receive("van").check_returncode()
    verdict(done.read_text() != "unlock lock", f"the van did: {done.read_text()}")
else:
    for van in REPEATS:
        command("send", van, "--id", ID, "--payload", "unlock").check_returncode()
        need("is unfinished" in receive(van, "false").stderr, "a stored command")
    restore()
    if case == "old-twice":
        other = "send", "payload", "--id", ID, "--payload", "lock"
        ensure_it_is_refused("another command with that id", *other, sender="dispatch")
        ensure_it_is_refused("give --new", *other)
        restore("--from", f"{group.root}/new-lake", is_from_the_last_disks=True)
    if case == "old-anew":
        ensure_it_is_refused("give --new", "send", "van", "--id", ID, "--payload", "unlock")
    command("send", "van", "--payload", "honk", sender="another").check_returncode()
    given = {}
    for van, (sender, payload, is_abandoned) in REPEATS.items():
        new = ["--new"] * (van != "van")  # A true repeat from its own folder must need none.
        command("send", van, "--id", ID, "--payload", payload, *new, sender=sender)
        if is_abandoned:
            command("cancel", van, "--id", ID, "--force", sender=sender)
        group.must("command", "release", van)
        receive(van).check_returncode()
        letters = map(json.loads, group.run("command", "status", van, "--json").stdout.splitlines())
        given[van] = {it["sender"] for it in letters if it.get("result") == "dW5sb2Nr"}  # unlock
    is_right = given["van"] == {"dispatch"} and all(
        given[it] == {"dispatch" * CONTROL} for it in REPEATS if it != "van"
    )
    verdict(not is_right, f"the senders who have each van's result: {given}")
