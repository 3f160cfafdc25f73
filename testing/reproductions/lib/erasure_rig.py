"""Adds to history_rig.py what the scripts about erasure share: reports that can be searched for in files,
an archive in a folder, and cold copies."""

import base64
import glob
import json
import os
import re
import shlex
import shutil
import subprocess as sp
import sys
import time

from group import pieces_in
from previous_release import restore_again


def secrets(count, size=600):
    """Random bytes, which nothing compresses, so that a report is in a file just as it was sent."""
    return [b"@@" + os.urandom(size).replace(b"\n", b"n").replace(b"\r", b"r") for _ in range(count)]


def send(group, name, reports, via=1):
    command = group.command("send", name, "--to", group.addresses(via)[0], "--patience", 60)
    done = sp.run(command, input=b"".join(it + b"\n" for it in reports), capture_output=True)
    if done.returncode:
        sys.exit(f"set-up failed: send {name}: {done.stderr}")
    return reports


def query(group, name, *args):
    """The payloads, or the error as a string."""
    done = group.run("query", name, "--format", "json", *args, timeout=30)
    if done.returncode:
        return done.stderr.strip()
    return [base64.b64decode(it["payload"]) for it in json.loads(done.stdout)]


def erase_now(group, name, **options):
    """For cases about the present store. It vouches for any removed server or former store that `erase --now` names."""
    done = group.run("erase", name, "--yes", "--now", **options)
    named = re.findall("`wrenfield (declare-wiped .*)`", done.stderr)
    for command in named:
        group.must(*shlex.split(command))
    return group.run("erase", name, "--yes", "--now", **options) if named else done


def must_erase_now(group, name, **options):
    done = erase_now(group, name, **options)
    assert done.returncode == 0, done
    return done.stdout


def told(answer):
    return answer[:300] if isinstance(answer, str) else f"{len(answer)} reports"


def count_in(data, reports):
    found = {data[it.start() : it.start() + 32] for it in re.finditer(b"(?=@@)", data)}
    return sum(it[:32] in found for it in reports)


def files_with(reports, *folders):
    """For each file that has any of the reports, how many."""
    found = {}
    for top in folders:
        for folder, _, names in os.walk(top):
            for name in names:
                try:
                    count = count_in(open(f"{folder}/{name}", "rb").read(), reports)
                except OSError:
                    continue
                if count:
                    found[os.path.relpath(f"{folder}/{name}", os.path.dirname(top))] = count
    return found


def until(condition, seconds, what=None):
    """With `what`, it is part of the set-up, and must come true."""
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    if what and not met:
        sys.exit(f"set-up failed: waited in vain for {what}")
    return met


def lake_of(group, after="1s"):
    lake = f"{group.root}/lake"
    os.makedirs(lake, exist_ok=True)
    group.must("archive", "set", lake, "--after", after)
    return lake


def objects_in(lake, shard=0):
    return sorted(os.path.basename(it) for it in glob.glob(f"{lake}/group-*/shard-{shard}/*.parquet"))


def await_archiving(group, reports, servers=None):
    """Returns once no piece of history on a disk has any of them, and the archive has grown."""
    folders = [f"{group.data(it)}/shards" for it in servers or group.servers]
    is_empty = lambda: not any(pieces_in(f"{it}/*") for it in folders)
    has_all = lambda: (group.status().get("archive") or {}).get("bytes", 0) >= sum(map(len, reports))
    until(lambda: has_all() and is_empty(), 90, "the reports to be archived")


def await_backups(lake):
    """Until shard 0 has had two more, since the first may have been begun already."""
    names = lambda: {it for it in glob.glob(f"{lake}/group-*/backups/0/*") if "#" not in it}
    for _ in range(2):
        seen = names()
        until(lambda seen=seen: names() - seen, 90, "a backup")


def reboot_all(group, meanwhile):
    servers = list(group.servers)
    group.kill(*servers)
    for server in servers:
        shutil.rmtree(f"{group.root}/run{server}", ignore_errors=True)
    group.start(*(meanwhile(servers) or servers))


def take_cold_copy(group, name="copy"):
    def copy(servers):
        for server in servers:
            shutil.copytree(group.data(server), f"{group.root}/{name}/{server}")

    reboot_all(group, copy)
    group.await_health()


def return_to_cold_copy(group, name="copy", *args):
    """Release 0.1.0 starts on that copy and restores it in place. A group that has been migrated is restored from it."""
    if group.binary != group.restorer:
        disks = glob.glob(f"{group.root}/{name}/*")
        return restore_again(group, disks, "--from", f"{group.root}/lake", *args)

    def put_back(_):
        servers = sorted(map(int, os.listdir(f"{group.root}/{name}")))
        for server in servers:
            shutil.rmtree(f"{group.root}/run{server}", ignore_errors=True)  # Stopped ones reboot too.
            shutil.rmtree(group.data(server))
            shutil.copytree(f"{group.root}/{name}/{server}", group.data(server))
        return servers

    reboot_all(group, put_back)
    time.sleep(3)
    return group.run("restore", "--in-place", "--yes", *args)


def restored(group, name="copy"):
    done = return_to_cold_copy(group, name)
    if done.returncode:
        sys.exit(f"set-up failed: restore --in-place: {done.stderr}")
    return done


def advice(group):
    status = group.status()
    return "\n    ".join([str(status.get("condition"))] + [it[:420] for it in status.get("advice", [])])


def add_server(group, site):
    group.count += 1
    server = group.count
    group.must("add", "--site", site, "--listen", ",".join(group.addresses(server)))
    group.tune(server)
    text = f'runtime_dir = "{group.root}/run{server}"\n' + open(group.config(server)).read()
    open(group.config(server), "w").write(text)
    group.start(server)
    return server


def voters_of(group, shard=0):
    return [it for it in sorted(group.servers) if os.path.isdir(f"{group.data(it)}/shards/{shard}")]


def abandon(group, lost, survivors, without_backups_in=None):
    """The `lost` servers go for good, the `survivors` come back, and the operator makes an unsafe
    recovery. With no backup of shard 0 in its lake, nothing tells them what has been archived."""
    group.kill(*lost)
    if without_backups_in:
        for path in glob.glob(f"{without_backups_in}/group-*/backups/0/*"):
            os.remove(path)
    group.start(*survivors)
    time.sleep(5)
    attempts = []
    until(
        lambda: attempts.append(group.run("unsafe-recover", *lost, "--yes")) or attempts[-1].returncode == 0,
        40,
    )
    said = "".join(dict.fromkeys(it.stdout + it.stderr for it in attempts))
    print(
        "unsafe-recover:",
        *(line[:200] for line in said.splitlines() if not line.startswith(("waiting", "removed"))),
        sep="\n    ",
        flush=True,
    )
    if attempts[-1].returncode:
        sys.exit("set-up failed: the unsafe recovery")
    return attempts[-1].stdout
