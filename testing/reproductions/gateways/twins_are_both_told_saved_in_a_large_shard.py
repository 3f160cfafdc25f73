"""If a position was given out twice under one chosen number, a part from there is "never `saved` for both processes".

Two processes of a gateway start in the same second, and so choose one number. Each asks for every vehicle's position, as the
guide says. Each then has a report of its own from each of 34,000 vehicles of one shard, with equal bytes. For 1,232
vehicles both are told `saved`, and one report is stored. No fault is needed.

With --control there are 32,000 vehicles.
"""

import base64
import sys
import time
from collections import Counter
from pathlib import Path

import https
from group import Group, need, verdict, wait_for

COUNT, FOLDER = 32_000 if "--control" in sys.argv else 34_000, "credentials/depot.gateway"
group = Group([1, 2, 2]).found()
group.must("credential", "issue", "gateway", "depot")
fleet = Path(group.root, "fleet.csv")
fleet.write_text("name,home\n" + "".join(f"van{n},s1\n" for n in range(COUNT)))
group.must("enroll", "--csv", fleet, "--out", f"{fleet}.out", "--gateway", "depot", timeout=600)
writer, report = int(time.time()), base64.b64encode(b"door opened").decode()


def counts():
    found, cursors = {}, [""]
    while cursors:
        status, page = https.call(group, 5, "reader", "GET", f"/v1/vehicles{(cursor := cursors.pop())}")
        if status != 200:
            cursors.append(cursor)
            continue
        found.update({it["session"]: it["reports"] for it in page["vehicles"]})
        cursors += [f"?cursor={it}" for it in page["next"]]
    return found


def send(parts):
    """The answer to each."""
    answers = {}

    def is_answered(some):
        body = {"writer": writer, "parts": [it for it in some if it["session"] not in answers]}
        status, answer = https.call(group, 5, FOLDER, "POST", "/v1/batches", body)
        for part, outcome in zip(body["parts"], answer.get("parts", []) if status else []):
            if outcome["status"] != "try_again":
                answers[part["session"]] = outcome
        return all(it["session"] in answers for it in some)

    for first in range(0, len(parts), 500):
        wait_for("an answer", lambda first=first: is_answered(parts[first : first + 500]))
    return answers


sessions = list(counts())
need(len(sessions) == COUNT, "some vehicles are missing")
positions = [send([{"session": it} for it in sessions]) for _ in range(2)]
part = lambda session, at: {"session": session, "next": at["next"], "hash": at["hash"], "reports": [report]}
first, second = (send([part(it, at[it]) for it in sessions]) for at in positions)
stored = counts()
outcomes = Counter((first[it]["status"], second[it]["status"], stored[it]) for it in sessions)
print("the first's answer, the second's, and the reports stored:", dict(outcomes))
lost = outcomes["saved", "saved", 1]
verdict(lost, f"for {lost} of {COUNT} vehicles two reports were called saved, and one is stored")
