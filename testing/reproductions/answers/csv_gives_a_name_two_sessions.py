"""`van` is enrolled and has reported. An enroller's CSV then lists it again with another home, as for a
replacement tracker at another depot. `enroll van` would be refused, but `enroll --csv` never asks the
group, and gives the name a second session. A reader's `query van` then gives either session, by chance,
and exits 0. `enroll van --replace` says "the old key has stopped" while one of the two trackers goes on
saving."""

import collections
import glob
import json
import os
import shutil
import subprocess as sp
import sys

from group import BINARY, Group, verdict

group = Group([2, 2, 1]).found()
api, door = group.addresses(1)[2], group.addresses(1)[0]
group.must("credential", "issue", "enroller", "factory")
group.must("enroll", "van", "--home", "s3")
if not group.send("van", ["first", "second"], 1):
    sys.exit("set-up failed: not acknowledged")
shutil.copy(f"{group.dir}/vehicles/van/credentials.json", f"{group.root}/old-tracker.json")


def elsewhere(credentials, *args):
    command = [
        BINARY,
        "--dir",
        f"{group.root}/elsewhere",
        *args,
        "--credentials",
        f"{group.dir}/{credentials}",
        "--api",
        api,
    ]
    return sp.run(command, capture_output=True, text=True)


print(
    "one at a time:",
    elsewhere("credentials/factory.enroller", "enroll", "van", "--home", "s1").stderr.strip(),
)
open(f"{group.root}/fleet.csv", "w").write("name,home\nvan,s1\nbike,s1\n")
batch = elsewhere(
    "credentials/factory.enroller",
    "enroll",
    "--csv",
    f"{group.root}/fleet.csv",
    "--out",
    f"{group.root}/fleet.jsonl",
)
print("from a file:  ", (batch.stdout + batch.stderr).strip())
if batch.returncode == 0:
    json.dump(
        json.loads(open(f"{group.root}/fleet.jsonl").readline())["credentials"],
        open(f"{group.root}/new-tracker.json", "w"),
    )
    group.run(
        "send",
        "--credentials",
        f"{group.root}/new-tracker.json",
        "--to",
        door,
        "--patience",
        10,
        input="from the second tracker\n",
    )

# The name goes to whichever shard answers first, so each server is asked.
answers = collections.Counter()
for server in [1, 2, 3, 4, 5] * 4:
    api = group.addresses(server)[2]
    query = elsewhere("reader", "query", "van")
    answers[query.returncode, tuple(query.stdout.splitlines())] += 1
print("query van, 20 times (exit code, reports):", dict(answers))
short = sum(
    times for (code, reports), times in answers.items() if code == 0 and reports[:2] != ("first", "second")
)

replaced = group.run("enroll", "van", "--replace")
print((replaced.stdout + replaced.stderr).splitlines()[0])
trackers = glob.glob(f"{group.root}/*-tracker.json") if replaced.returncode == 0 else []
alive = [
    os.path.basename(file)
    for file in trackers
    if group.run("send", "--credentials", file, "--to", door, "--patience", 10, input="x\n").returncode == 0
]
verdict(
    short or alive,
    f"{short} of 20 queries lacked the acknowledged reports; keys that still save reports after --replace: {alive}",
)
