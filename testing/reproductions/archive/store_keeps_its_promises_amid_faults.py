"""Under load, with servers killed at random, shards split and vehicles are erased during compactions and splices. No byte of
an erased report may then be on a disk or in the store, and every other must be read back: from the group, and from one
that is restored from the store alone.

store_keeps_its_promises_amid_faults.py folder|minio [archiving] [light] [cramped]

The words have reports archived as they come, ask for light voters, and give the servers small disks. SEED chooses the
faults, and BEGUN_BY names an earlier build that is to write the first history.
"""

import contextlib
import glob
import os
import random
import shutil
import subprocess as sp
import sys
import threading
import time
from collections.abc import Callable, Iterator

from pyarrow import parquet

from erasure_rig import files_with, query
from group import BINARY, need, verdict, wait_for
from minio_rig import ROOT, Minio
from readers_rig import Gateway
from restore_rig import Fleet, Restored
from tails_rig import await_tails, with_quick_tails
from traffic import feed, save

kind, first = sys.argv[1], os.environ.get("BEGUN_BY", BINARY)
print("seed", seed := int(os.environ.get("SEED", 1)), flush=True)
dice = random.Random(seed)
# A bucket splices no part under 10 MiB, and a folder none under 2.
SCALE = 4 if kind == "minio" else 1
group = Fleet([1] * 5, flush_bytes=SCALE * 400_000, binary=first).found()
group.must("autosplit", "off")
if kind == "minio":
    minio = Minio(group)
    group.lake, files, options = minio.url, f"{minio.home}/data", ["--plain-http", "--yes"]
else:
    os.mkdir(files := f"{group.root}/lake")
    group.lake, options = files, []
gateway = Gateway(group)
gateway.enroll(names := [f"van-{n}" for n in range(200)], "s1")
erased: list[bytes] = []
faults: list[str] = []
seen: set[str] = set()
UNFINISHED = f"{files}/lake/eu/*/shard-*/*.parts" if kind == "minio" else f"{files}/*/shard-*/*#*"


@contextlib.contextmanager
def meanwhile(step: Callable[[], object], rest_s: float) -> Iterator[None]:
    def repeat() -> None:
        while not is_over.wait(dice.random() * rest_s):
            step()
        has_ended.set()

    is_over, has_ended = threading.Event(), threading.Event()
    (thread := threading.Thread(target=repeat, daemon=True)).start()
    yield
    is_over.set()
    thread.join()
    need(has_ended.is_set(), "the load or the faults stopped")


def report() -> None:
    gateway.save(
        {it: [b"@@" + os.urandom(298) for _ in range(2 * SCALE)] for it in names}, dice.randint(1, 5)
    )


def crash() -> None:
    """Soon, or as soon as a purge is uploading an object."""
    due = time.monotonic() + dice.random() * 12
    while time.monotonic() < due and not set(glob.glob(UNFINISHED)) - seen:
        time.sleep(0.01)
    seen.update(glob.glob(UNFINISHED))
    group.power_off(server := dice.randint(1, 5))
    for path in glob.glob(f"{group.data(server)}/shards/*/*.input"):
        # They are never synced.
        if dice.random() < 0.1:
            os.truncate(path, dice.choice([0, os.path.getsize(path) // 2]))
    time.sleep(dice.random() * 2)
    group.start(server)
    group.await_answers(server)


def traces(*folders: str) -> list[str]:
    """MinIO moves what has been deleted to a folder that no request reaches, and empties that later."""
    return [it for it in files_with(erased, *folders) if "/.minio.sys/tmp/.trash/" not in it]


def count_splices() -> int:
    count = 0
    for path in glob.glob(f"{files}/**/shard-*/**", recursive=True):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            count += b"PAR1\x08" in file.read(64)
    return count


def exported(of: Fleet, *options: object) -> list[tuple[int, bytes]]:
    of.must("export", path := f"{group.root}/span.parquet", "--skip-lost", *options)
    table = parquet.read_table(path)
    os.remove(path)
    return sorted(zip(table["received"].cast("int64").to_pylist(), table["payload"].to_pylist(), strict=True))


def check(what: str, of: Fleet, *folders: str) -> None:
    wanted = {gateway.sessions[name]: gateway.saved[name] for name in names}
    found = [f"erased bytes are in {it}" for it in traces(*folders)]
    found += ["the feed is wrong"] * (feed(of, "--skip-lost") != wanted)
    found += [f"{it} is wrong" for it in names[::20] if query(of, it, "--skip-lost") != gateway.saved[it]]
    rows = exported(of)
    for _ in range(4):
        since, until = sorted(dice.choice(rows)[0] for _ in range(2))
        if since < until and exported(of, "--since", since, "--until", until) != [
            it for it in rows if since <= it[0] < until
        ]:
            found.append(f"the span from {since} until {until} is wrong")
    print(what, sum(map(len, wanted.values())), "reports", found, flush=True)
    faults.extend(f"{what}: {it}" for it in found)


save(gateway, 160 * SCALE, 300)
group.must("compact", timeout=300)
group.must("archive", "set", group.lake, "--after", "1s", *options)
wait_for("archiving", lambda: (group.status().get("archive") or {}).get("bytes", 0) > 9e6 * SCALE, 200)
group.must("archive", "set", group.lake, "--after", "1day", *options)
save(gateway, 40 * SCALE, 300)
group.must("split", int(gateway.sessions[names[0]][:4], 16))
save(gateway, 20 * SCALE, 300)
with_quick_tails(group, 4).binary = BINARY
if "cramped" in sys.argv:
    group.cap(64 * SCALE, *range(1, 6))
for server in range(1, 6):
    group.kill(server)
    group.start(server)
    group.await_answers(server)
group.must("upgrade", "--finalise", timeout=300)
if "light" in sys.argv:
    group.must("redundancy", "light")
if "archiving" in sys.argv:
    group.must("archive", "set", group.lake, "--after", "15s", *options)
check("at first", group)

splices = 0
for nth in range(3):
    name = names.pop(dice.randrange(len(names)))
    with meanwhile(report, 1), meanwhile(crash, 2):
        count = len(gateway.saved[names[0]])
        wait_for("some load", lambda count=count: len(gateway.saved[names[0]]) > count + 30 * SCALE)
        erased += gateway.saved[name]
        need(files_with(erased, files), "the store has nothing to erase")
        with meanwhile(lambda: group.run("compact", timeout=30), 5):
            command, env = group.command("erase", name, "--now", "--yes"), {**os.environ, **ROOT}
            need(sp.run(command, env=env, timeout=600).returncode == 0, "the erasure failed")
            disks = map(group.data, range(1, 6))
            faults += [f"as `erase` ended: bytes are in {it}" for it in traces(files, *disks)]
    group.await_health()
    splices += count_splices()
    check(f"after erasure {nth}", group, files, *map(group.data, range(1, 6)))

need(splices, "no purge was a splice")
await_tails(group)
group.lose_every_disk()
new = Restored(group)
print(new.said.stderr, new.said.stdout)
faults += ["the restore missed something"] * ("would be lost too" in new.said.stderr)
if kind == "minio":
    minio.mc("rm", "--recursive", "--force", "--versions", f"m/lake/eu/group-{group.id}/")
else:
    shutil.rmtree(f"{files}/group-{group.id}")
check("once restored", new.found(), files, new.root)
verdict(faults, "; ".join(faults) or "nothing was lost, and nothing that was erased is left")
