"""A command that is repeated until it is done, as the API says and the command line does, still acts after the next one.

Server 1's links to its peers lag. Nothing is lost or killed. It gets a permit late, sends the command under it, and
after 4 s answers `waiting_for`. The repeat at another server is done. The first call's copies are still on their way.

  retain  `wrenfield retain 1h`, then `wrenfield retain forever`. Both exit 0.
  revoke  `wrenfield revoke`, then `wrenfield enroll --replace`. Both exit 0.
  api     PUT key A (repeated until done), PUT key B, POST revoke. A's holder then saves a report.
Add `control` to wait 8 s after the first command."""

import json
import os
import shutil
import sys
import time

import https
from group import Group, verdict
from rig import behind_proxies

mode, control, LAG = (
    sys.argv[1],
    "control" in sys.argv,
    float(os.environ.get("LAG", 1.9 if "api" in sys.argv else 2.2)),
)
group = behind_proxies(Group([2, 2, 2])).found()
undone = []


def lag(seconds):
    group.delay = lambda a, b: (
        seconds if a == 1 else float(os.environ.get("IN", 0.9 * (mode == "api"))) * (b == 1 and seconds > 0)
    )


def cli(*args):
    began, done = time.monotonic(), group.run(*args, timeout=40)
    print(
        f"{args}: exit {done.returncode} after {time.monotonic() - began:.1f} s: {(done.stdout + done.stderr)[:150]!r}"
    )
    return done.returncode == 0


def finish(servers, method, path, body=...):
    """A wait for every voter, of which server 1 is one, would outlast the first call's copies."""
    for server in servers:
        answer = https.call(group, server, "admin", method, f"/v1/sessions/{path}", body, https.NO_WAIT)
        print(method, path, "at", server, answer)
        if https.is_in_force(*answer):
            return True


def saves(file):
    to = group.addresses(3)[0]
    return group.run("send", "--credentials", file, "--to", to, "--patience", 5, input="x\n").returncode == 0


for attempt in range(3):
    name = f"van{attempt}"
    session = group.must("enroll", name, "--home", "s2").split("session ")[1][:16]
    file = f"{group.dir}/vehicles/{name}/credentials.json"
    a, b = (f"{group.root}/{it}{attempt}.json" for it in "ab")
    for copy in a, b:
        group.must("enroll", name, "--replace")
        shutil.copy(file, copy)
    key_of = lambda file: json.load(open(file))["certificate"]["public"]
    lag(LAG)
    time.sleep(float(os.environ.get("BEFORE", 2)))
    print("health of 1:", https.call(group, 1, "admin", "GET", "/v1/health"))
    if mode == "retain":
        done = cli("retain", "1h", "--yes")
        time.sleep(8 * control)
        done = done and cli("retain", "forever", "--server", 3)
    elif mode == "revoke":
        done = cli("revoke", name)
        time.sleep(8 * control)
        done = done and cli("enroll", name, "--replace", "--server", 3)
    else:
        done = finish([1, 3, 4], "PUT", f"{session}/key", key_of(a))
        time.sleep(8 * control)
        done = (
            done
            and finish([3, 4], "PUT", f"{session}/key", key_of(b))
            and finish([3, 4], "POST", f"{session}/revoke")
        )
    time.sleep(4)
    lag(0)
    time.sleep(2)
    if mode == "retain":
        wrong = "for ever" not in group.must("retain", "--server", 3)
    else:
        wrong = saves(a) if mode == "api" else not saves(file)
    print("all were done:", done, "and the last was undone:", wrong)
    if done and wrong:
        undone.append(attempt)
        break
verdict(undone, f"tries in which the last command was undone: {undone}")
