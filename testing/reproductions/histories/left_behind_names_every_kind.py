"""Bugs 1461, 1467 and 1744. An old group runs on without its store, and is restored from that. `inspect --left-behind` must name each kind of
thing that only the old disks have, and pass the copies of them that were made before.

With --control the store stays in reach, so that nothing is to be named."""

import os
import subprocess as sp

from group import need, verdict
from restore_rig import Restored, wait_for
from sources_rig import CONTROL, Group, say

old = Group([1] * 5).found().with_archive()
for van in "answered", "asked", "erased", "stolen":
    old.enroll(van)
old.must("credential", "issue", "sender", "dispatch")
old.must("credential", "issue", "reader", "leaver", "--out", reader := f"{old.root}/leaver")
ask = lambda van: old.must("command", "send", van, "--payload", "where?")
answer = lambda van: old.must(
    "receive", van, "--to", old.addresses(1)[0], "--exec", "cat >/dev/null; printf SECRET"
)
has_result = lambda van: any(
    it in old.must("command", "status", van, "--json") for it in ("SECRET", "U0VDUkVU")
)
ask("answered"), ask("erased"), answer("erased")
need(has_result("erased"), "a result")
old.await_backups()
old.take_snapshots_while_running()
offline = old.copy_folder("offline")
if not CONTROL:
    os.rename(old.lake, f"{old.root}/elsewhere")
    old.lake = f"{old.root}/elsewhere"

old.must("placement", "--zone=a=s1,s2", "--zone=b=s3,s4", "--zone=c=s5")
answer("answered"), ask("asked")
# These take effect, and then wait for the store.
for command in ("erase", "erased", "--yes"), ("revoke", "stolen"), ("credential", "revoke", "leaver"):
    old.commands.append(sp.Popen(old.command(*command)))
wait_for("the erasure", lambda: not has_result("erased"))
wait_for("the van's revocation", lambda: "revoked" in old.must("vehicle", "stolen").lower())
is_refused = lambda it: "revoked" in old.run("vehicles", "--credentials", reader, "--server", it).stderr
wait_for("the reader's", lambda: all(map(is_refused, old.servers)))
if CONTROL:
    old.await_backups()
old.stop()
old.dir = offline
need(not (new := Restored(old)).said.returncode, new.said)

check = lambda disk: say(new, "inspect", "--left-behind", disk)
false_alarms = [it for it in range(1, 6) if check(f"{old.root}/copy{it}").returncode]
checks = [check(old.data(it)) for it in range(1, 6)]
named = {line for it in checks if it.returncode for line in it.stdout.splitlines()}
due = {
    "answered: a command's result",
    "asked: a command",
    "erased: an erasure",
    "stolen: a revocation",
    "the group: "
    + ", ".join(f"site s{it} or its zone" for it in range(1, 6))
    + " and the revocation of leaver.reader.wrenfield",
}
wrong = named if CONTROL else named ^ due
verdict(
    wrong or false_alarms,
    f"missed or wrongly named: {sorted(wrong)}; earlier copies that fail: {false_alarms}",
)
