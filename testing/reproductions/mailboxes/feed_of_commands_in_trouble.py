"""`command feed --cursors` must give a van's result, or stop when it is told to.

deleted: a loop holds its output open, and the file is rotated away. Other shards then have only another sender's changes.
busy:    another shard has a change whenever it is asked.
restore: a restore has lost the split of the shard that its cursors name.
shared:  a second reader is given the same file of cursors. It must be refused.
outage:  it gets SIGTERM while every server is down."""

import atexit
import json
import os
import shlex
import shutil
import subprocess as sp
import sys
from pathlib import Path

from group import Group, is_refused, need, verdict
from steps import until

group = Group([2, 2, 1]).found()
for name in "dispatch", "other":
    group.must("credential", "issue", "sender", name, "--out", f"{group.root}/{name}")
own, other = (["--credentials", f"{group.root}/{it}"] for it in ("dispatch", "other"))
for van, home in ("first", "s1"), ("van", "s2"), ("last", "s3"):
    group.must("enroll", van, "--home", home)
(out := Path(group.root, "results.jsonl")).touch()
FEED = ["command", "feed", "--cursors", f"{group.root}/cursors"]


def carry_out():
    group.must("command", "send", "van", "--payload", "unlock", *own)
    group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "echo unlocked")


def has_the_result():
    return any(json.loads(it).get("result") for it in out.read_text().split("\n")[:-1])


def follow(then):
    feed = sp.Popen(
        group.command(*FEED, "--follow", "--exec", f"cat >> {out}; {then}"), stderr=open(f"{out}.log", "w")
    )
    atexit.register(feed.kill)
    return feed


if "deleted" in sys.argv:
    read_into = lambda file: sp.run(group.command(*FEED, *own), stdout=file, stderr=sp.PIPE, text=True)
    need(read_into(held_open := out.open("a")).returncode == 0, "the first run")
    os.remove(out)
    carry_out()
    for van in "first", "last":
        group.must("command", "send", van, "--payload", "x", *other)
    print("refused:", is_refused(read_into(held_open), "has been deleted"))
    need(read_into(out.open("a")).returncode == 0, "the last run")
elif "busy" in sys.argv:
    setting = ["command", "send", "last", "--setting", "speed", "--payload", "50", *other]
    group.must(*setting)
    feed = follow(shlex.join(group.command(*setting)))
    need(until(lambda: out.read_text().count("\n") > 3, 120), "the busy shard's changes")
    carry_out()
    until(has_the_result, 60)
    need(feed.poll() is None, Path(f"{out}.log").read_text())
elif "restore" in sys.argv:
    group.kill(*(servers := list(group.servers)))
    copies = [shutil.copytree(group.data(it), f"{group.root}/copy{it}") for it in servers]
    group.start(*servers)
    group.await_health()
    credentials = json.load(open(f"{group.dir}/vehicles/van/credentials.json"))
    group.must("split", int(credentials["certificate"]["session"]) >> 48)
    group.must("command", "send", "van", "--payload", "lost", *own)
    group.must(*FEED, "--exec", "cat")
    group.must_restore("--revoked", os.devnull, disks=copies)
    shutil.copy(f"{group.dir}/admin/group.id", own[1])
    carry_out()
    print("refused:", is_refused(group.run(*FEED, "--exec", f"cat >> {out}"), "never gave out that cursor"))
elif "shared" in sys.argv:
    follow("true")
    carry_out()
    need(until(has_the_result, 120), "the result")
    verdict(not is_refused(group.run(*FEED, "--exec", "cat"), "a file of its own"), "two readers of one file")
else:
    feed = follow("true")
    carry_out()
    need(until(has_the_result, 120), "the result")
    group.kill(*group.servers)
    need(until(lambda: Path(f"{out}.log").read_text().count("still trying") > 1, 120), "its complaints")
    feed.terminate()
    until(lambda: feed.poll() is not None, 60)
    verdict(feed.poll() != 0, f"after SIGTERM its exit is {feed.poll()}")
verdict(not has_the_result(), f"the reader has the result: {has_the_result()}")
