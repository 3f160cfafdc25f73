"""Restores from copies of the disks, as docs/disaster-recovery.md says. Before the copies a van has reports in compacted
segments, in a flush and in the log. After them it has more, one van is revoked, one erased and one given a new key, a reader is
revoked, retention is raised and a shard splits. No copy may change, no ending may be undone, and no read may be short.

bare: there is no archive, so the operator lists the revocations.
hot: the copies are snapshots of running servers.
three: only three disks are left, so parts are rebuilt from parity.
two: only two are, so some history is lost, and that is said and refused.
later: server 3's disk is from just before the disaster, and the others' copies have been booted without it.
fed: likewise, but they have been booted beside it, and have followed it.
archived: reports are archived at once, so the store has those from after the copies too.
released: release 0.1.0 wrote the disks and the store."""

import glob
import hashlib
import os
import shutil
import subprocess as sp
import sys
import time

from erasure_rig import erase_now, files_with, query, secrets, send, until
from group import BINARY, is_refused, verdict
from previous_release import previous
from reader import Reader
from restore_rig import Fleet

mode = sys.argv[1] if sys.argv[1:] else ""


def expect(is_so, what):
    if not is_so:
        verdict(True, what)


def now():
    time.sleep(1)
    middle = int(time.time() * 1000)
    time.sleep(1)
    return middle


def digest(folders):
    files = sorted(
        it for top in folders for it in glob.glob(f"{top}/**", recursive=True) if os.path.isfile(it)
    )
    # The dates show a file that was only opened to be written, which a read-only snapshot would refuse.
    return [(it, os.stat(it).st_mtime_ns, hashlib.sha256(open(it, "rb").read()).digest()) for it in files]


def is_told_revoked(*vehicle):
    done = group.run("send", *vehicle, "--to", group.addresses(1)[0], "--patience", 60, input="x\n")
    return is_refused(done, "has been revoked")


group = Fleet([1] * 5, flush_bytes=16384, binary=previous() if mode == "released" else BINARY).found()
if mode != "bare":
    group.with_archive(after="1s" if mode == "archived" else "1day")
others = [f"cab{it}" for it in range(6)]
for name in "van", "stolen", "gone", "rekeyed", *others:
    group.enroll(name)
group.must("retain", "30days", "--yes")
began = now()
kept = {name: send(group, name, secrets(12)) for name in ("van", "gone", "rekeyed", *others)}
group.must("compact")
group.await_health()
kept["van"] += send(group, "van", secrets(40)) + send(group, "van", secrets(2))
copied = now()
# Every log then ends after that date.
group.must("rekey")
group.take_snapshots_while_running() if mode == "hot" else group.take_cold_copy(snapshot=True)

since = now()
lost = send(group, "van", secrets(3))
until_lost = now()
group.must("split", 0)
shutil.copytree(f"{group.dir}/vehicles/rekeyed", f"{group.root}/old-key")
old_folder = group.copy_folder("backed-up")
group.must("revoke", "stolen")
group.must("erase", "gone", "--yes")
group.must("enroll", "rekeyed", "--replace")
group.must("credential", "revoke", "analyst")
group.must("retain", "60days", "--yes")
if mode == "archived":
    group.await_archived()
elif mode == "released":
    group.must("archive", "set", group.lake, "--after", "1h")
    group.must("revoke", "nobody", "--unregistered")
    time.sleep(15)
elif mode != "bare":
    group.must("revoke", "nobody", "--unregistered")
group.binary = BINARY

copies = [f"{group.root}/copy{it}" for it in {"three": (1, 4, 5), "two": (4, 5)}.get(mode, range(1, 6))]
options = ["--from", group.lake] if group.lake else []
if mode in ("", "bare"):
    new = "--dir", f"{group.root}/refused", "restore", "--old-dir", group.dir, "--yes"
    extra = options or ["--to", group.root, "--revoked", os.devnull]
    run = lambda *args: sp.run([BINARY, *map(str, args)], capture_output=True, text=True)
    expect(
        is_refused(run(*new, *extra, "--disk", group.data(1)), "a server is running on"),
        "a disk in use was read",
    )
    expect(is_refused(run(*new, *extra, "--disk", *copies), "still running"), "a running group was replaced")
    expect(is_refused(group.run("restore", "--in-place"), "is running"), "--in-place did something")
if mode == "":
    shutil.rmtree(f"{old_folder}/admin")
    done = run(*new[:4], old_folder, "--yes", *options)
    expect(is_refused(done, "still running"), "a group that answers in its store was replaced")
    expect(
        is_refused(group.restore("--to", group.root, disks=copies), "--store-is-lost"),
        "the store was forgotten unasked",
    )
if mode in ("later", "fed"):
    group.power_off(*group.servers)
    for it in 1, 2, 4, 5:
        shutil.rmtree(group.data(it))
        os.rename(f"{group.root}/copy{it}", group.data(it))
    group.start(1, 2, 4, 5, *[3] * (mode == "fed"))
    time.sleep(8)
    group.power_off(*group.servers)
    copies = [shutil.copytree(group.data(it), f"{group.root}/mixed{it}") for it in range(1, 6)]
if mode == "bare":
    expect(is_refused(group.restore(disks=copies), "--revoked"), "revocations were undone unasked")
    open(f"{group.root}/revoked", "w").write("\ufeffstolen\r\nrekeyed\r\n")
    options, old_folder = ["--revoked", f"{group.root}/revoked"], group.dir

before = digest(copies)
said = group.must_restore(*options, disks=copies, old_dir=old_folder)
expect(digest(copies) == before, "the restore has changed a disk")
expect("retention is now off" in said.stdout, "a retention that may have been raised is in force")

if mode == "two":
    expect("The disks lack some" in said.stdout + said.stderr, "the loss of a part was not announced")
    answers = {name: query(group, name, "--until", copied) for name in others}
    wrong = [name for name, it in answers.items() if it != kept[name] and "--skip-lost" not in it]
    verdict(
        wrong,
        f"{sum(isinstance(it, str) for it in answers.values())} vans are refused, and {wrong} are wrong",
    )

for name in others:
    expect(query(group, name) == kept[name], f"{name} reads as {query(group, name)}")
# Of what only server 3 had, its disk has only a share.
left = query(group, "van", "--skip-lost")
has_all = mode == "archived" or mode in ("later", "fed") and left != kept["van"]
expect(left == kept["van"] + lost * has_all, f"{len(left)} of the van's reports are left")
early = query(group, "van", "--since", began, "--until", copied, "--skip-lost")
expect(
    early == kept["van"], f"the van's {len(kept['van'])} reports from before the copies read as {len(early)}"
)
late = query(group, "van", "--since", since, "--until", until_lost)
expect(
    late == lost if has_all else "--skip-lost" in late, f"its reports from after the copies read as {late}"
)
whole = query(group, "van")
# With no store, nothing has counted the reports that are lost.
expect(whole == left if has_all or mode == "bare" else "--skip-lost" in whole, f"the van reads as {whole}")
new = send(group, "van", secrets(2))
expect(query(group, "van", "--skip-lost") == left + new, "the van does not go on")

expect(is_told_revoked("stolen"), "the revoked van is acknowledged")
expect(is_told_revoked("--credentials", glob.glob(f"{group.root}/old-key/*.json")[0]), "an ended key works")
shutil.copytree(f"{group.former}/group/reader", f"{group.dir}/reader", dirs_exist_ok=True)
shutil.copy(f"{group.dir}/admin/group.id", f"{group.dir}/reader")
expect(Reader(group, 1).get("vehicles")[0] == 403, "the revoked reader is answered")
new_folder = f"{group.lake or group.root + '/new-lake'}/group-{group.id}"
if mode == "bare":
    done = group.run("erase", "gone", "--yes", "--now", timeout=300)
    expect(
        is_refused(done, "declare-wiped"),
        "an erasure is called finished while the old disks have the reports",
    )
    assert not erase_now(group, "gone", timeout=300).returncode
else:
    send(group, "rekeyed", secrets(1))
    expect(query(group, "gone") == [], "erased reports are back")
if mode != "archived":
    expect(
        until(lambda: not files_with(kept["gone"], new_folder), 30), "erased reports are in the new folder"
    )
verdict(False, "nothing was undone, and every read was whole or refused")
