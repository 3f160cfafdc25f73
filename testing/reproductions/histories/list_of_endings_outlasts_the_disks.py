"""A group has no archive. Two servers are down while one van is revoked and erased, and another is given a new key. The other
three are then lost, and the operator makes an unsafe recovery from the same folder. All three changes must last.
A second recovery, with the same list, must spare the key that the van has been given since, and what it has saved.

`split`: their shard has split before. `interrupted`: the command is killed before it has given its list.
It is then run from a folder that has no list (bug 3141).
`restore`: the group is instead restored from copies that were made before the changes.
`edited`: a line is copied for another van, which must lose nothing (bug 3140).
`late`: the list turns up only after the recovery, and must be put in force then (bugs 3142 and 3146).
The other van is then revoked before it is given its key, which must serve all the same (bug 3291).
`confirmed`: the changes are made with no list, as through the API, and then confirmed (bug 3143)."""

import fcntl
import os
import subprocess as sp
import sys
from pathlib import Path

from group import is_refused, need, verdict
from restore_rig import wait_for
from sources_rig import begin_unsafe_recovery, is_acknowledged, say, tracker
from survivors_rig import LOST, Survivors

os.environ.pop("WRENFIELD_ENDINGS", None)
g, faults = Survivors(), []


def check(when, refused, **reports):
    for van, expected in reports.items():
        if (found := g.query(van, "--skip-lost")) != (expected, 0):
            faults.append(f"{when}, {van} has {found}")
    for name, credentials in refused.items():
        if is_acknowledged(g, credentials, patience=5):
            faults.append(f"{when}, {name} is served")


def begin_and_kill():
    """Its pipe has room for one write, so it is held up among the lines that follow its order."""
    reader, writer = os.pipe2(os.O_DIRECT)
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1)
    g.commands.append(command := sp.Popen(g.command("unsafe-recover", *LOST, "--yes"), stdout=writer))
    os.close(writer)
    while (said := os.read(reader, 4096)) and b"abandoned" not in said:
        pass
    command.kill()
    command.wait()
    os.close(reader)
    return said


if "split" in sys.argv:
    # The parent's reports are then in coded pieces, which two disks cannot give back.
    g.must("split", int(g.van[:4], 16))
    need(g.report("van", ["private-in-the-child"], patience=60), "an ack")
sessions = {name: g.enroll(name) for name in ("refitted", "bystander")}
for name in sessions:
    need(g.report(name, ["kept"], patience=60), "an ack")
ended = {"the revoked van": tracker(g, "van"), "the replaced tracker": tracker(g, "refitted")}
g.await_health()
if "restore" in sys.argv:
    g.take_cold_copy()
else:
    g.stop_the_survivors()
need(g.report("van", ["private-too"], patience=60), "an ack")
listed, unlisted = Path(g.dir, "endings.jsonl"), g.copy_folder("unlisted")
if "late" in sys.argv:
    g.must("revoke", "refitted")
for change in ("revoke", "van"), ("erase", "van", "--yes"), ("enroll", "refitted", "--replace"):
    g.must(*(["--endings", os.devnull] if "confirmed" in sys.argv else []), *change)
if "confirmed" in sys.argv and any(say(g, "confirm", it).returncode for it in ("van", "refitted")):
    verdict(True, "`confirm` adds nothing to the list")

if "restore" in sys.argv:
    g.restore_and_tidy(disks=[f"{g.root}/copy{it}" for it in g.copied])
    check("after the restore", ended, van=[], refitted=["kept"], bystander=["kept"])
    verdict(bool(faults), "; ".join(faults) or "every ending has lasted")

g.lose_the_others()
if "edited" in sys.argv:
    text = listed.read_text()
    others = text.replace(f'"session":{int(g.van, 16)}', f'"session":{int(sessions["bystander"], 16)}')
    need(others != text, "the list names no session")
    listed.write_text(text + others)
    wait_for("the servers to be asked", lambda: "--yes" in g.run("unsafe-recover", *LOST, input="").stderr)
    done = say(g, "unsafe-recover", *LOST, "--yes", timeout=60)
    if "has been changed" not in done.stderr or g.directory_at(4)["layout"]["removed"]:
        verdict(True, "an edited line was not refused before any change")
    listed.write_text(text)
if "late" in sys.argv:
    found = listed.rename(f"{g.root}/found.jsonl")
    g.recover_unsafely(None)
    for _ in range(2):
        if say(g, "--endings", found, "unsafe-recover", "--repeat-endings").returncode:
            verdict(True, "the list was not put in force")
elif "interrupted" in sys.argv:
    wait_for("the order", begin_and_kill, 120)
    for site in "s1", "s2", "s3":
        g.add(site)
    wait_for("the advice", lambda: "--repeat-endings" in " ".join(g.status().get("advice", [])), 120)
    if "private" in g.run("query", "van", "--format", "text", "--skip-lost").stdout:
        faults.append("the erased report is given while the shard waits")
    if not is_refused(g.run_from(unlisted, "unsafe-recover", "--repeat-endings"), "--endings"):
        faults.append("a folder that has no list has ended the wait")
    g.must("unsafe-recover", "--repeat-endings")
    g.await_health()
else:
    g.recover_unsafely(None)
check("after the recovery", ended, van=[], refitted=["kept"], bystander=["kept"])
if not g.report("refitted", ["new"], patience=60):
    faults.append("the new tracker is refused")
if faults or {"interrupted", "edited", "late", "confirmed"} & set(sys.argv):
    verdict(bool(faults), "; ".join(faults) or "every ending has lasted")

# The van's next report takes the number of one that the list says is erased.
g.must("--endings", os.devnull, "enroll", "van", "--replace")
need(g.report("van", ["later"], patience=60), "an ack")
g.await_health()
lost = sorted(g.servers)[:3]
g.power_off(*lost)
recovery, log = begin_unsafe_recovery(g, lost)
for site in "s4", "s5", "s1":
    g.add(site)
need(recovery.wait(300) == 0, open(log).read())
check("after a second recovery", ended, van=["later"], refitted=["kept", "new"])
if not g.report("van", ["last"], patience=60):
    faults.append("the van's later key is refused")
verdict(bool(faults), "; ".join(faults) or "every ending has lasted, and has covered nothing later")
