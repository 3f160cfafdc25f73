"""random_sources.py SEED RESTORES [orphans]   Restores one group many times, from random choices of flawed sources.

A judge that shares no code with the restore works out what those sources have:

- every report in a sound part, on any disk or in any store, which it reads as plain Parquet;
- every report that was acknowledged before a cold copy, if three sound disks of that copy are given and it was not archived.

The new group's objects must have all of those, and no report that was not sent. The command must name any loss before the
latest report that it keeps, and then must not advise wiping the sources. The seed fixes the choices, and not the timing.

An upload that a compaction overtook is in no manifest, and counts only with `orphans`. That is bug 1051."""

import glob
import os
import random
import re
import shutil
import subprocess as sp
import sys
from collections import Counter

import pyarrow.parquet

from group import BINARY, need, noise, pieces_in, verdict
from history_rig import one_van_a_part
from rig import flip
from sources_rig import Group

seed, restores = map(int, sys.argv[1:3])
rng = random.Random(seed)


def reports_in(paths):
    rows = (
        row for it in paths if it.endswith(".parquet") for row in pyarrow.parquet.read_table(it).to_pylist()
    )
    return [row["payload"].decode() for row in rows]


def objects_in(lake, group_id):
    return sorted(glob.glob(f"{lake}/group-{group_id}/shard-0/*.parquet"))


def orphans_among(objects):
    flushes = {it: tuple(map(int, os.path.basename(it).split("-")[:2])) for it in objects}
    is_within = lambda a, b: a != b and b[0] <= a[0] and a[1] <= b[1]
    return [it for it in objects if any(is_within(flushes[it], other) for other in flushes.values())]


class Moment:
    """A cold copy of every disk, and of the store."""

    def __init__(self, number):
        group.stop()
        self.folder, self.sent = f"{group.root}/moment{number}", list(sent)
        for server in range(1, 6):
            shutil.copytree(group.data(server), f"{self.folder}/disk{server}")
        shutil.copytree(group.lake, f"{self.folder}/lake")
        self.archived = set(reports_in(objects_in(group.lake, group.id)))
        group.start(1, 2, 3, 4, 5)
        group.await_health()


def report():
    for van in vans:
        need(group.report(van, lines := noise(rng.randint(3, 12))), "no ack")
        sent.extend(lines)


def spoil(paths, share):
    """Deletes, garbles or cuts short some of those files, and returns the rest."""
    spoilt = [it for it in paths if rng.random() < share]
    for path in spoilt:
        middle = os.path.getsize(path) // 2
        rng.choice([lambda it, _: os.remove(it), flip, os.truncate])(path, middle)
    return [it for it in paths if it not in spoilt]


def choose_sources(folder):
    """Returns the options that name them, and the reports that they surely have."""
    sound, surely, options = [], set(), []
    # The latest store comes last, so that the new group uses it.
    for moment in [*rng.sample(moments[:-1], rng.randint(0, 1)), moments[-1]]:
        lake = shutil.copytree(f"{moment.folder}/lake", f"{folder}/lake{moments.index(moment)}")
        objects = objects_in(lake, group.id)
        ignored = [] if "orphans" in sys.argv else orphans_among(objects)
        sound += [it for it in spoil(objects, rng.choice([0, 0.2, 0.6])) if it not in ignored]
        options += ["--from", lake]
    for number, moment in enumerate(moments):
        whole = 0
        for server in rng.sample(range(1, 6), rng.choice([0, 0, 1, 2, 3, 5])):
            disk = shutil.copytree(f"{moment.folder}/disk{server}", f"{folder}/disk{number}-{server}")
            left = spoil(pieces := pieces_in(f"{disk}/shards/0"), rng.choice([0, 0, 0.4]))
            sound, whole = sound + left, whole + (left == pieces)
            options += ["--disk", disk]
        if whole >= 3:
            surely |= set(moment.sent) - moment.archived
    return options, surely | set(reports_in(sound))


def judge(folder):
    """Returns what one restore did wrong."""
    options, surely = choose_sources(folder)
    command = [BINARY, "--dir", f"{folder}/new", "restore", "--old-dir", group.dir, "--rehearse", *options]
    done = sp.run([*command, "--unprotected", "--yes"], capture_output=True, text=True)
    said = done.stdout + done.stderr
    if done.returncode:
        return [f"it failed: {said}"]
    new = re.search("as group ([0-9a-f]{16})", said)[1]
    is_garbled = lambda it: os.path.basename(it) in said or not open(it, "rb").read().endswith(b"PAR1")
    kept = Counter(reports_in(it for it in objects_in(f"{folder}/lake*", new) if not is_garbled(it)))
    lost = [nth for nth, it in enumerate(sent) if it not in kept]
    has_a_hole = lost != list(range(len(sent) - len(lost), len(sent)))
    wrongs = {
        f"it lacks reports {[it for it in lost if sent[it] in surely]}, which its sources have": surely
        - set(kept),
        "it has reports that were not sent, or has some twice": kept - Counter(sent),
        "it names no loss": has_a_hole and not re.search("store lacks|disks lack|are garbled", said),
        "it advises wiping its sources": has_a_hole and "wipe the old disks" in said,
    }
    names = [os.path.basename(it) for it in options[1::2]]
    print(f"{names} surely have {len(surely)} of {len(sent)} reports, and {len(kept)} are kept", flush=True)
    return [what for what, is_so in wrongs.items() if is_so]


group = Group([1] * 5, flush_bytes=8192).found().with_archive("1day")
vans, sent, moments = one_van_a_part(group), [], []
for number, step in enumerate(rng.sample(["compact", "archive", "archive", "nothing"], 4)):
    report()
    if step == "compact":
        group.must("compact")
    elif step == "archive":
        group.with_archive("1s").await_archived()
        group.with_archive("1day")
    report()
    group.await_health()
    moments.append(Moment(number))
group.stop()
failures = 0
for nth in range(restores):
    for wrong in judge(folder := f"{group.root}/restore{nth}"):
        print(f"restore {nth}: {wrong}", flush=True)
        failures += 1
    shutil.rmtree(folder)
verdict(failures, f"the judge finds {failures} faults in {restores} restores of seed {seed}")
