"""Lives a random life, copies the disks now and then, restores from a random mix of those copies, and compares every answer
with what the old group gave. The argument is a seed, and any will do.

stale: the authority's folder is a copy from before all that.
holes: the store has lost some objects, which may cost only the reports that were in them."""

import base64
import glob
import json
import os
import random
import shutil
import subprocess as sp
import sys
import time

import pyarrow.parquet

from erasure_rig import erase_now, files_with, secrets
from group import BINARY, verdict
from left_behind import rows_named_by
from previous_release import previous
from restore_rig import Fleet

dice, faults = random.Random(int(sys.argv[1])), []
after = dice.choice([None, None, "1day", "1day", "2s", "6s"])
after = dice.choice(["2s", "6s"]) if "holes" in sys.argv else after
is_released = dice.random() < 0.2
group = Fleet(
    [1] * 5, flush_bytes=dice.choice([4096, 16384]), binary=previous() if is_released else BINARY
).found()
if after:
    group.with_archive(after)
print("archive", after, "released", is_released)
sent, truth, erased, revoked, old_keys, marks, ages = {}, {}, {}, {}, [], [], []


def now():
    time.sleep(0.05)
    return int(time.time() * 1000)


def fault(what):
    print("FAULT", what, flush=True)
    faults.append(what)


def read(name, *args):
    done = group.run("query", name, "--format", "json", *args, timeout=60)
    if done.returncode:
        return done.stderr.strip()
    keys = "payload", "received_ms", "made_ms"
    return {it["seq"]: tuple(map(it.get, keys)) for it in json.loads(done.stdout)}


def send(reports, *vehicle):
    command = group.command(
        "send", *vehicle, "--to", group.addresses(min(group.servers))[0], "--patience", 60
    )
    return sp.run(command, input=b"".join(it + b"\n" for it in reports), capture_output=True)


def enroll(home):
    name = f"van{len(sent)}"
    group.enroll(name, home)
    sent[name], truth[name] = [], {}


def report():
    for name in dice.sample(sorted(sent), 4):
        if name not in revoked:
            reports = secrets(dice.choice([1, 3, 12, 30]))
            done = send(reports, name, *["--hold", 3] * (not is_released and dice.random() < 0.1))
            assert done.returncode == 0, done
            sent[name] += reports
            truth[name] |= read(name)


def copy():
    time.sleep(1)
    disks = {it: f"{group.root}/age{len(ages)}-{it}" for it in group.servers}
    with group.paused():
        for server, disk in disks.items():
            sp.run(["cp", "-a", group.data(server), disk], check=True)
    ages.append((disks, {name: len(it) for name, it in sent.items()}))


def act(what):
    name = dice.choice(sorted(sent))
    print(len(ages), what, name, flush=True)
    if what == "copy":
        copy()
    elif what == "compact":
        group.must("compact")
    elif what == "split":
        shards = group.status()["shards"]
        group.run("split", dice.choice([it["id"]["shard"] for it in shards if not it.get("children")]))
    elif what == "erase" and sent[name]:
        done = erase_now(group, name) if dice.random() < 0.5 else group.run("erase", name, "--yes")
        assert done.returncode == 0, done
        erased.setdefault(name, []).append((len(ages), len(sent[name])))
    elif what == "revoke" and name not in revoked:
        group.must("revoke", name)
        revoked[name] = len(ages)
    elif what == "replace" and name not in revoked:
        kept = shutil.copytree(f"{group.dir}/vehicles/{name}", f"{group.root}/key{len(old_keys)}")
        group.must("enroll", name, "--replace")
        old_keys.append((len(ages), name, glob.glob(f"{kept}/*.json")[0]))
    elif what == "site" and group.count == 5:
        group.count = 6
        group.must("add", "--site", "far", "--location", "9.0,0.0", "--listen", ",".join(group.addresses(6)))
        group.tune(6)
        group.start(6)
        group.must("add", "--resume", 6)
        enroll("far")
        enroll("far")
    elif what == "blackout":
        servers = list(group.servers)
        group.power_off(*servers)
        group.start(*servers)
        group.await_health()
    elif what == "empty":
        group.await_health()
        group.restart_empty(dice.choice(list(group.servers)))
        group.await_health()
    elif what == "absent":
        group.kill(server := dice.choice(list(group.servers)))
        report()
        copy()
        group.start(server)
        group.await_health()
    elif what == "fresh":
        group.must("rekey", "--fresh")
    elif what == "enroll":
        enroll("s1")


for _ in range(6):
    enroll(dice.choice(["s1", "s1", "s3"]))
folder = group.copy_folder("stale") if "stale" in sys.argv else group.dir
ACTS = "copy copy copy compact compact split split erase erase revoke replace site blackout empty absent fresh enroll"
for what in dice.choices(ACTS.split(), k=12):
    marks.append(now())
    report()
    act(what)
marks.append(now())
report()
marks.append(now())
time.sleep(12 * (is_released or "holes" in sys.argv))
copy()

# Each server gives a disk of one age, or none. Sometimes a whole age is given too.
given = {(dice.randrange(len(ages)), it) for it in range(1, group.count + 1) if dice.random() < 0.7}
whole = dice.randrange(len(ages))
given |= {
    (whole, it) for it in dice.sample(sorted(ages[whole][0]), dice.choice([1, 3, 3, len(ages[whole][0])]))
}
given = sorted(it for it in given if it[1] in ages[it[0]][0])
print("ages", len(ages), "given", given)
# A sixth server may lack a shard.
needed = lambda age, count: sum(it[0] == age for it in given) >= count + (6 in ages[age][0])
newest = max((age for age in range(len(ages)) if needed(age, 1)), default=-1)
full = max((age for age in range(len(ages)) if needed(age, 3)), default=-1)
known = len(ages) if after else newest
options, in_holes = [], set()
if "holes" in sys.argv:
    group.kill(*group.servers)
    objects = sorted(glob.glob(f"{group.lake}/group-*/shard-*/*.parquet"))
    for path in dice.sample(objects, len(objects) // 4):
        payloads = pyarrow.parquet.read_table(path)["payload"].to_pylist()
        in_holes |= {base64.b64encode(it).decode() for it in payloads}
        os.remove(path)
    print(len(in_holes), "reports were in the lost objects")
if not after:
    late = [name for name, age in revoked.items() if age > known] + [
        it[1] for it in old_keys if it[0] > known
    ]
    open(f"{group.root}/revoked", "w").write("\n".join(late))
    options = ["--revoked", f"{group.root}/revoked"]
else:
    late = []
group.binary, disks = BINARY, [ages[age][0][server] for age, server in given]
ADVICE = {"--trust-earlier-backups": [], "--plan": [f"{group.dir}/authority/plan.toml"]}
while (done := group.restore(*options, disks=disks, old_dir=folder)).returncode:
    flag = next((it for it in ADVICE if it in done.stderr and it not in options), None)
    if not flag:
        verdict(True, f"the restore was refused: {done.stderr}")
    options += [flag, *ADVICE[flag]]


def below(name, age):
    return max([0] + [count for at, count in erased.get(name, []) if at <= age])


def check(when):
    left = {}
    for name, reports in truth.items():
        gone, perhaps_gone = below(name, known), below(name, len(ages))
        got = left[name] = read(name, "--skip-lost")
        if isinstance(got, str):
            if full >= 0 and ages[full][1].get(name):
                fault(f"{when}: {name} cannot be read: {got}")
            print(name, got)
            left[name] = {}
            continue
        if wrong := [seq for seq, it in got.items() if it != reports.get(seq) or seq < gone]:
            fault(f"{when}: {name} has wrong or erased reports {wrong}")
        owed = range(perhaps_gone, ages[full][1].get(name, 0) if full >= 0 else 0)
        if lacking := [it for it in owed if it not in got and reports[it][0] not in in_holes]:
            fault(f"{when}: {name} lacks {lacking}, which three disks of age {full} had")
        plain = read(name)
        counted = range(perhaps_gone, ages[newest][1].get(name, 0) if newest >= 0 else 0)
        if not isinstance(plain, str) and (
            any(it not in plain for it in counted) or plain and len(plain) != max(plain) - min(plain) + 1
        ):
            fault(f"{when}: {name} is answered short: {sorted(plain)} for {counted}")
        for since, end in zip(marks, marks[1:]):
            part = read(name, "--since", since, "--until", end)
            owed = {seq for seq, it in reports.items() if since <= it[1] < end and seq >= perhaps_gone}
            if isinstance(part, str):
                if "--skip-lost" not in part:
                    fault(f"{when}: {name} by date: {part}")
            elif owed - set(part):
                fault(f"{when}: {name} from {since} to {end} lacks {sorted(owed - set(part))}")
    fed = group.run("feed", "--skip-lost")
    fed = sorted(json.loads(it)["payload"] for it in fed.stdout.splitlines())
    if fed != (read_all := sorted(it[0] for got in left.values() for it in got.values())):
        fault(f"{when}: the feed has {len(fed)} reports, and queries {len(read_all)}")
    for since, end in zip(marks, marks[1:]):
        file = f"{group.root}/{when}-{since}.parquet"
        if group.run("export", file, "--since", since, "--until", end).returncode == 0:
            got = {
                base64.b64encode(it).decode()
                for it in pyarrow.parquet.read_table(file)["payload"].to_pylist()
            }
            for name, reports in truth.items():
                owed = [
                    s for s, it in reports.items() if since <= it[1] < end and s >= below(name, len(ages))
                ]
                if lacking := [s for s in owed if reports[s][0] not in got]:
                    fault(f"{when}: an export from {since} to {end} lacks {name}'s {lacking}")
    print(when, sum(map(len, left.values())), "of", sum(map(len, sent.values())), "are left", flush=True)
    return left


def check_what_is_written_out(left):
    """The group and the files have each report once, but for the erased ones, once the last copies have been inspected."""
    inspected = group.run("inspect", "--left-behind", *ages[-1][0].values(), timeout=120)
    print(inspected.stdout, inspected.stderr)
    written = set()
    for row in rows_named_by(done, group.dir) + rows_named_by(inspected):
        name, seq, payload = row["name"], row["seq"], base64.b64encode(row["payload"]).decode()
        written.add((name, seq))
        if payload != truth[name][seq][0] or seq in left[name] or seq < below(name, known):
            fault(f"{name}'s report {seq} is written out, though it is wrong, kept or erased")
    for name, reports in truth.items():
        owed = {it for it in reports if it >= below(name, len(ages)) and reports[it][0] not in in_holes}
        if lacking := sorted(it for it in owed - set(left[name]) if (name, it) not in written):
            fault(f"{name}'s {lacking} are neither restored nor written out")
    print(len(written), "are written out", flush=True)


left = check("first")
check_what_is_written_out(left)
if dice.random() < 0.4:
    lake = group.lake or f"{group.root}/new-lake"
    time.sleep(3)
    group.must_restore("--from", lake, "--group", group.id, disks=dice.choice([None, []]))
    if check("second") != left:
        fault("a second restore has other reports")
for vehicle in [(it,) for it in revoked] + [("--credentials", it[2]) for it in old_keys]:
    if b"revoked" not in (done := send([b"x"], *vehicle)).stderr:
        fault(f"{vehicle} is not refused: {done}")
for name in sent.keys() - revoked.keys() - set(late):
    # The guide has the vans of a site that nothing knows of enrolled again.
    if "stale" in sys.argv and not after and "a site that a restore has lost" in read(name):
        continue
    done = send([b"again"], name)
    last = read(name, "--last", 1)
    if isinstance(last, str) or [it[0] for it in last.values()] != ["YWdhaW4="]:
        fault(f"{name} does not go on: {done} {str(last)[:300]}")
lake = group.lake or f"{group.root}/new-lake"
for former in set(glob.glob(f"{lake}/group-*")) - {f"{lake}/group-{group.id}"}:
    shutil.rmtree(former)
for name in list(erased)[:1]:
    done = erase_now(group, name, timeout=200)
    if (files := files_with(sent[name], lake, *map(group.data, group.servers))) or done.returncode:
        fault(f"`erase --now` left {name}'s reports in {files}: {done}")
verdict(faults, f"{len(faults)} faults")
