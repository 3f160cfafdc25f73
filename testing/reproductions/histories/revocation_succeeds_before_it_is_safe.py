"""`revoke`, `erase`, `enroll --replace` and the commands that end a credential report success while the store refuses
every write. A return to snapshots would then undo them all.

paused: the archive is paused throughout."""

import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import https
import s3
from group import verdict
from restore_rig import Fleet, wait_for

COMMANDS = [
    ("revoke", "stolen"),
    ("revoke", "unborn", "--unregistered"),
    ("erase", "erased", "--yes"),
    ("credential", "revoke", "leaver"),
    ("enroll", "replaced", "--replace"),
    ("credential", "issue", "reader", "billing", "--replace"),
]


def expect(is_so, what):
    if not is_so:
        verdict(True, what)


def expect_all_in_force(when):
    for who in (["stolen"], ["by-api"], ["--credentials", old_key]):
        said = group.run("send", *who, "--to", group.addresses(1)[0], "--patience", 90, input="x\n")
        expect("has been revoked" in said.stderr, f"{when}, `send {who}` says: {said.stderr}")
    for folder in ended_readers:
        shutil.copy(f"{group.dir}/admin/group.id", folder)
        said = group.run("query", "stolen", "--credentials", folder)
        expect("answered 403" in said.stderr, f"{when}, {folder} is told: {said.stderr}")
    expect(group.query("erased") == ([], 0), f"{when}, the erased report is not hidden")
    expect(group.report("replaced", ["new"], patience=90), f"{when}, the new key does not work")


def revoke_by_api():
    return https.call(group, 2, "admin", "POST", f"/v1/sessions/{sessions['by-api']}/revoke", timeout=30)


group = Fleet([1] * 5).found()
group.must("archive", "set", s3.URL)
sessions = {name: group.enroll(name) for name in ("stolen", "by-api", "erased", "replaced")}
assert all(group.report(name, ["a1"], patience=90) for name in sessions)
old_key = shutil.copy(f"{group.dir}/vehicles/replaced/credentials.json", f"{group.root}/old.json")
ended_readers = [f"{group.root}/leaver", f"{group.root}/billing"]
for folder in ended_readers:
    group.must("credential", "issue", "reader", folder.split("/")[-1], "--out", folder)
group.take_cold_copy(snapshot=True)
if "paused" in sys.argv:
    group.must("archive", "pause")
s3.denies[0] = lambda method, key: method == "PUT"

with ThreadPoolExecutor(len(COMMANDS)) as pool:
    for command, said in zip(COMMANDS, pool.map(lambda it: group.run(*it, timeout=300), COMMANDS)):
        print(*command, "->", said.returncode, said.stdout, said.stderr)
        is_right = said.returncode == 1 and "in force, but not yet safe" in said.stderr
        expect(is_right, f"`{' '.join(command)}` exits {said.returncode}, though the store lacks its change")


def is_refused_as_unsafe():
    status, answer = revoke_by_api()
    expect(answer != {"waiting_for": []}, "the API reports success")
    return status == 503 and "NotBackedUp" in answer.get("refusal", "")


wait_for("the API's refusal", is_refused_as_unsafe)
expect_all_in_force("while the store takes no backup")

s3.denies[0] = lambda method, key: False
for command in [*COMMANDS[:4], ("confirm", "replaced"), ("credential", "publish")]:
    group.must(*command)
group.must("credential", "issue", "admin", "temp", "--out", own := f"{group.root}/temp")
group.must("credential", "revoke", "temp", "--credentials", own)
wait_for("the API's success", lambda: revoke_by_api() == (200, {"waiting_for": []}))

group.return_to_cold_copy()
wait_for("the advice to restore", lambda: "restore --disk" in str(group.status().get("advice")))
expect(not group.report("stolen", ["x"], patience=3), "the snapshots serve the revoked van")
group.must_restore("--from", s3.URL, "--group", group.id, "--trust-clock")
group.await_health()
expect_all_in_force("after the restore")
said = group.run("enroll", "unborn")
verdict("has blocked" not in said.stderr, "each was in force at once, and succeeded only when it was safe")
