"""The vehicles of the release that is given, as it builds them, report to a new group beside today's, through a rekey,
a split, a fresh rekey and a blackout. All keep running, except that the C program starts anew each time.
After their first reports the group publishes a list of addresses, which lengthens its welcomes."""

import atexit
import os
import subprocess as sp
import sys

from group import BINARY, verdict
from previous_release import previous
from restore_rig import Fleet, wait_for

OLD, FIRMWARE, SOURCE = (previous(part, sys.argv[1]) for part in ("wrenfield", "firmware", "source"))
os.chdir(SOURCE)

from tracker import Tracker


def enrolled(name):
    group.enroll(name)
    return f"{group.dir}/vehicles/{name}/credentials.json"


def reading_lines(*command):
    process = sp.Popen(command, stdin=sp.PIPE, text=True, bufsize=1)
    atexit.register(process.kill)
    return process


def all_report(when):
    lines = [f"{when}-{n}" for n in range(30)]
    sent.extend(lines)
    for process in processes:
        print(*lines, sep="\n", file=process.stdin)
    sp.run(c_program, input="\n".join(lines), text=True, check=True, timeout=120)
    assert not any(tracker.push(line.encode()) for line in lines) and tracker.drain(120)
    for name in "new", "rust", "python", "c-library", "c-program":
        wait_for(f"{name}'s reports", lambda name=name: group.query(name) == (sent, 0), 120)


group, sent = Fleet([1] * 5).found(), []
to = {server: group.addresses(server)[0] for server in group.servers}
processes = [
    reading_lines(BINARY, "send", "--credentials", enrolled("new"), "--to", to[1], "--patience", "300"),
    reading_lines(OLD, "send", "--credentials", enrolled("rust"), "--to", to[2], "--patience", "300"),
    reading_lines(sys.executable, "examples/python/send.py", enrolled("python"), to[3]),
]
tracker = Tracker(enrolled("c-library"), to[4])
with open(enrolled("c-program")) as credentials, open(f"{group.root}/key", "wb") as key:
    sp.run([sys.executable, f"{FIRMWARE}/credentials.py"], stdin=credentials, stdout=key, check=True)
c_program = [f"{FIRMWARE}/target/send", key.name, f"{group.root}/flash", *to[5].split(":")]

all_report("first")
with open(f"{group.root}/plan.toml", "a") as plan:
    for server in 1, 2, 3:
        plan.write(f'[[further]]\naddress = "{to[server]}"\nsites = ["s{server}"]\n')
group.must("init", "--update", plan.name)
group.must("addresses", "publish")
for change in "rekey", "split 0", "rekey --fresh":
    group.must(*change.split())
    all_report(change.replace(" ", ""))
group.power_off(*to)
group.start(*to)
group.await_health()
all_report("blackout")
for process in processes:
    process.stdin.close()
    assert process.wait(120) == 0, process.args
verdict(False, f"each of five vehicles had its {len(sent)} reports saved once, and acknowledged")
