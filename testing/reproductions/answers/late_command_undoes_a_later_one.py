"""A command that was held up on one link is carried out again after later ones have returned.

One link between two servers lags by 1.8 s. Nothing is lost, killed or cut. The server that was called tries another way
after 350 ms, and the command returns. Its first copy arrives after the next command has returned too, and undoes it.

  revoke   POST revoke, then PUT key (a stolen tracker is replaced). The session ends up revoked.
  keys     PUT key A, PUT key B, POST revoke. The session ends up not revoked, and A's holder saves a report. Up to 40 tries.
  cli      `wrenfield revoke` and `wrenfield enroll --replace`, with the lag begun at random moments, up to 40 times.
Add `control` to wait out the lag after the first command."""

import json
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import https
from group import Group, verdict
from rig import behind_proxies

mode, control, VIA = sys.argv[1], "control" in sys.argv, 5
group = behind_proxies(Group([2, 2, 1])).found()


def enroll(name):
    return group.must("enroll", name, "--home", "s1").split("session ")[1][:16]


def lag(to):
    group.delay = lambda a, b: 1.8 if (a, b) == (VIA, to) else 0


def command(method, path, body=...):
    """It must return before its first copy arrives, and a wait for every voter would outlast that."""
    answer = https.call(group, VIA, "admin", method, f"/v1/sessions/{path}", body, https.NO_WAIT)
    assert https.is_in_force(*answer), answer


def is_revoked(session):
    return https.call(group, 3, "admin", "GET", f"/v1/sessions/{session}")[1]["revoked"]


def key_of(file):
    return json.load(open(file))["certificate"]["public"]


def saves(file):
    to = group.addresses(3)[0]
    return group.run("send", "--credentials", file, "--to", to, "--patience", 5, input="x\n").returncode == 0


broken, session = [], None
for attempt in range(4 if mode == "revoke" else 40):
    leader = 1 + attempt % 2  # One of site s1's two servers leads the vehicle's shard.
    if mode == "cli":
        names = [f"van{attempt}-{n}" for n in range(3)]
        sessions = [enroll(it) for it in names]
        began = time.monotonic()
        group.must("vehicle", names[0], "--server", VIA)
        takes = time.monotonic() - began

        def replace(name):
            group.must("revoke", name, "--server", VIA)
            time.sleep(3 * control)
            group.must("enroll", name, "--replace", "--server", 3)

        with ThreadPoolExecutor(3) as pool:
            done = pool.map(replace, names)
            time.sleep(random.uniform(0.4, 1.1) * takes)
            lag(leader)
            list(done)
        lag(None)
        time.sleep(3.5)
        broken += [
            f"{name} at try {attempt}"
            for name, it in zip(names, sessions)
            if is_revoked(it) and not saves(f"{group.dir}/vehicles/{name}/credentials.json")
        ]
        if broken:
            break
        continue
    name = f"van{attempt // 2}"
    session, file = (
        enroll(name) if attempt % 2 == 0 else session,
        f"{group.dir}/vehicles/{name}/credentials.json",
    )
    a, b = (f"{group.root}/{it}{attempt}.json" for it in "ab")
    for copy in a, b:  # Two devices' credentials.
        group.must("enroll", name, "--replace", "--server", VIA)
        shutil.copy(file, copy)
    if mode == "revoke":
        lag(leader)
        command("POST", f"{session}/revoke?unregistered=true")  # As the command line sends it.
        time.sleep(3 * control)
        command("PUT", f"{session}/key", key_of(a))
    else:
        # The server first looks the session up, so the lag must begin between that and the command.
        began = time.monotonic()
        command("PUT", f"{session}/key", key_of(b))
        threading.Timer(random.uniform(0.3, 1) * (time.monotonic() - began), lag, [leader]).start()
        command("PUT", f"{session}/key", key_of(a))
        time.sleep(3 * control)
        command("PUT", f"{session}/key", key_of(b))
        command("POST", f"{session}/revoke")
    at_once = is_revoked(session)
    lag(None)
    time.sleep(4)
    later, does_save = is_revoked(session), saves(a)
    print(
        f"lag to server {leader}: revoked at once {at_once}, and later {later}; key A saves a report: {does_save}"
    )
    broken += [name] * (does_save != (mode == "revoke"))
    if broken:
        break
verdict(broken, f"vehicles whose last command was undone: {broken}")
