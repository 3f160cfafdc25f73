"""A batch may have 4,096 parts, a claim gives the session to its caller, and the group goes on.

24,000 vehicles of a shard have reported through one gateway, and are given to another, which claims them 4,000 at a time.
Each move and each first claim adds a stop. Once there are 32,768, each addition searches them all. A batch then takes its
leader about a second of CPU, so it is deposed before it has proposed anything, and so is each leader that gets the repeat.

The first gateway then repeats its last parts, which were all saved. The shard is to remember that for 32,768 vehicles, but
each has taken two stops.

With --control there are 12,000 vehicles.
"""

import base64
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import https
from group import Group, verdict, wait_for

COUNT = 12_000 if "--control" in sys.argv else 24_000
group = Group([1, 2, 2]).found()
for name in "old", "new":
    group.must("credential", "issue", "gateway", name)
fleet = Path(group.root, "fleet.csv")
fleet.write_text("name,home\n" + "".join(f"van{n},s1\n" for n in range(COUNT)))
group.must("enroll", "--csv", fleet, "--out", f"{fleet}.out", "--gateway", "old", timeout=600)
sessions = [it.split('"session":"')[1][:16] for it in Path(f"{fleet}.out").read_text().splitlines()]
batches = [sessions[first : first + 4000] for first in range(0, COUNT, 4000)]
post = lambda name, body: https.call(group, 5, f"credentials/{name}.gateway", "POST", "/v1/batches", body)
report = {"next": 0, "hash": "0" * 32, "reports": [base64.b64encode(b"x").decode()]}
for some in batches:
    body = {"writer": 1, "parts": [{"session": it, **report} for it in some]}
    wait_for("the first reports", lambda body=body: post("old", body)[0] == 200)
# What stands for the key of a gateway that is called "new".
key, own = "8f637ee0e95cf1be4da8d32802cfd86604718d326f78259189fd81565f360719", threading.local()


def move(session):
    own.link = getattr(own, "link", None) or https.connect(group, 1, "admin", 30)
    path = f"/v1/sessions/{session}/key"
    put = lambda: https.call(group, 1, None, "PUT", path, key, https.NO_WAIT, connection=own.link)
    wait_for("a move", lambda: https.is_in_force(*put()) or own.link.close())


def term():
    status, answer = https.call(group, 5, "admin", "GET", "/v1/status")
    log = next(it for name, it in answer["logs"] if name == {"shard": 0}) if status == 200 else None
    return log["replica"]["term"] if log else term()


def is_claimed(some):
    for _ in range(12):
        if post("new", {"parts": [{"session": it} for it in some]})[0] == 200:
            return True
        time.sleep(1)
    return False


with ThreadPoolExecutor(64) as pool:
    list(pool.map(move, sessions))
before, size = term(), 4000
for first in range(0, COUNT, size):
    if not is_claimed(sessions[first : first + size]):
        verdict(True, f"after {first} claims, a batch failed 12 times, amid {term() - before} elections")
print(f"all are claimed, amid {term() - before} elections")
repeats = Counter()
for some in batches:
    body = {"writer": 1, "parts": [{"session": it, **report} for it in some]}
    while (answer := post("old", body))[0] not in (200, 409) or "try_again" in str(answer):
        time.sleep(1)
    repeats.update(it["status"] for it in answer[1]["parts"])
verdict(repeats["saved"] != COUNT, f"the repeats of {COUNT} saved parts are answered {dict(repeats)}")
