"""random_sources.py SEED RESTORES   Restores one group many times, from random choices of flawed sources.

The group compacts, archives and splits. It is copied cold, by snapshots, and slowly while it runs. With an odd seed it ends
in an unsafe recovery that is unfinished. A judge that shares no code with the restore works out what the sources have:

- every report in a sound part, on any disk or in any store, whether or not a manifest lists it;
- every report in any log;
- every report in the pieces of one moment, if three sound disks of that moment are given.

It starts each new group, whose queries, in order, and feed must give each of those once, and nothing that was not sent. A read
that lacks a report must be refused, and the command must have named that loss and not advised wiping the sources.
The seed fixes the choices, and not the timing."""

import json
import os
import random
import re
import shutil
import sys
from collections import Counter

from group import pieces_in, verdict
from moments import History, objects_in, reports_in, rows_in
from rig import flip

# A server keeps its offset while its clock is within 250 ms.
DATE_ERROR_MS = 300
LOSSES = "store lacks|disks lack|are garbled|No backup or disk"
seed, restores = map(int, sys.argv[1:3])
rng = random.Random(seed)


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
    moments = group.moments[: max(rng.randint(1, len(group.moments)) for _ in range(2))]
    # The latest store comes last, so that the new group uses it.
    for moment in [*rng.sample(moments[:-1], rng.randint(0, len(moments) > 1)), moments[-1]]:
        lake = shutil.copytree(f"{moment.folder}/lake", f"{folder}/lake{moments.index(moment)}")
        sound += spoil(objects_in(lake), rng.choice([0, 0.2, 0.6]))
        options += ["--from", lake]
    for number, moment in enumerate(moments):
        whole, count = 0, min(len(moment.servers), rng.choice([0, 0, 1, 2, 3, 5]))
        for server in rng.sample(moment.servers, count):
            disk = shutil.copytree(f"{moment.folder}/disk{server}", f"{folder}/disk{number}-{server}")
            left = spoil(pieces := pieces_in(f"{disk}/shards/*"), rng.choice([0, 0, 0.4]))
            sound, whole, surely = sound + left, whole + (left == pieces), surely | moment.logged
            options += ["--disk", disk]
        if whole >= 3:
            surely |= moment.in_pieces
    return options, surely | reports_in(sound)


def start(folder):
    group.dir = folder
    group.renumbered = min(map(int, os.listdir(f"{folder}/servers"))) - 1
    for server in range(1, 6):
        shutil.rmtree(group.data(server), ignore_errors=True)
    group.start(*range(1, 6))
    group.must("bootstrap")


def read_all(van):
    """What can be read of it. A garbled object fails a query, so this goes on from each later number in turn."""
    found, seq = [], 0
    while seq < sum(it.van == van for it in group.sent):
        done = group.run("query", van, "--from", seq, "--skip-lost", "--format", "json")
        rows = [json.loads(it) for it in re.findall(r"\{[^{}]*\}", done.stdout)]
        found += [(it["seq"], it["text"]) for it in rows]
        if not done.returncode:
            break
        seq = max([seq, *(it["seq"] for it in rows)]) + 1
    return found


def judge_answers(kept, is_whole):
    """Yields what the new group answers wrongly, and adds to `kept` what it gives. It `is_whole` if its sources were."""
    for van in group.vans:
        sent, found = [it for it in group.sent if it.van == van], read_all(van)
        kept |= {it for _, it in found}
        if found != [(seq, it.payload) for seq, it in enumerate(sent) if it.payload in kept]:
            yield f"{van} has reports that were not sent, or are out of place"
        lines, error = group.query(van)
        if not error and lines != [it.payload for it in sent[: len(lines)]]:
            yield f"a query of {van} passes over a loss"
        for since, until in {(it.since_ms, it.until_ms) for it in sent}:
            wanted = {it.payload for it in sent if it.since_ms == since}
            span = "--since", since - DATE_ERROR_MS, "--until", until + DATE_ERROR_MS
            lines, error = group.query(van, *span)
            if error and is_whole and until + DATE_ERROR_MS < min(group.doubted_from_ms, sent[-1].since_ms):
                yield f"a query of {van} by date is refused, though nothing is lost: {error}"
            if not error and wanted - set(lines):
                yield f"a query of {van} by date is short, from report {[it.since_ms for it in sent].index(since)}"
    done = group.run("export", out := f"{group.dir}/export.parquet", "--skip-lost")
    if "damaged" not in done.stderr and (done.returncode or sorted(rows_in([out])) != sorted(kept)):
        yield f"the feed differs from the queries: {done.stderr}"


def judge(folder):
    """Returns what one restore did wrong."""
    options, surely = choose_sources(folder)
    group.dir, plan = f"{folder}/new", f"{group.root}/plan.toml"
    flags = ["--rehearse", "--plan", plan, "--yes", *["--trust-removed-disks"] * ("--disk" in options)]
    done = group.run("restore", "--old-dir", old_dir, *options, *flags)
    said, kept = done.stdout + done.stderr, set()
    print([os.path.basename(it) for it in options[1::2]], flush=True)
    if done.returncode:
        return [f"it failed: {said}"]
    start(group.dir)
    wrongs = list(
        judge_answers(kept, len(surely) == len(group.sent) and not re.search(f"gap|{LOSSES}", said))
    )
    group.power_off(*group.servers)
    by_van = ([it.payload in kept for it in group.sent if it.van == van] for van in group.vans)
    has_a_hole = any(it != sorted(it, reverse=True) for it in by_van)
    lacking = [(nth, it.van) for nth, it in enumerate(group.sent) if it.payload in surely - kept]
    new = re.search("as group ([0-9a-f]{16})", said)[1]
    stored = rows_in(
        it for it in objects_in(f"{folder}/lake*") if new in it and os.path.basename(it) not in said
    )
    faults = {
        "its objects have reports that were not sent, or have some twice": Counter(stored)
        - Counter(it.payload for it in group.sent),
        f"it lacks reports {lacking}, which its sources have": lacking,
        "it names no loss": has_a_hole and not re.search(LOSSES, said),
        "it advises wiping its sources": has_a_hole and "wipe the old disks" in said,
    }
    wrongs += [what for what, is_so in faults.items() if is_so]
    print(
        f"They surely have {len(surely)} of {len(group.sent)} reports, and {len(kept)} are kept", flush=True
    )
    wrongs and print(said)
    return wrongs


group = History([1] * 5, flush_bytes=8192).begin(rng)
steps = rng.sample([group.compact, group.archive, group.archive, group.split, group.idle], 4)
copies = rng.sample([group.copy_cold, group.snapshot, group.copy_logs_first, group.copy_logs_last], 4)
for number, (step, copy) in enumerate(zip(steps, copies, strict=True)):
    group.report_all()
    step()
    group.report_all()
    group.await_health()
    copy()
    print(f"moment {number}: {step.__name__}, {copy.__name__}, after {len(group.sent)} reports", flush=True)
group.begin_a_recovery(has_cut=rng.random() < 0.7) if seed % 2 else group.stop()
old_dir, failures = group.dir, 0
for nth in range(restores):
    for wrong in judge(folder := f"{group.root}/restore{nth}"):
        print(f"restore {nth}: {wrong}", flush=True)
        failures += 1
    shutil.rmtree(folder)
verdict(failures, f"the judge finds {failures} faults in {restores} restores of seed {seed}")
