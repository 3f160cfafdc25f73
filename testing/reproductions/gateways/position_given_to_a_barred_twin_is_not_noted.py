"""If a position was given out twice under one chosen number, a part from there is "never `saved` for both processes".

Two processes of a gateway have chosen one number, and each asks for a van's position. The first saves a report. The van is
revoked, and the second's equal report is rightly `doubtful`. That answer gives it the position which the first has too. The
van is let in again, and each sends its next part from there, as the guide says. Both are told `saved`, and one is stored.

With --control the van is not revoked.
"""

import base64
import sys
import time

import https
from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--gateway", "depot")
ask = lambda method, path, body=...: https.call(
    group, 5, "credentials/depot.gateway", method, f"/v1/{path}", body
)[1]
session, report = ask("GET", "vehicles/van")["session"], base64.b64encode(b"door opened").decode()
writer, is_revoked = int(time.time()), "--control" not in sys.argv
send = lambda **part: ask("POST", "batches", {"writer": writer, "parts": [{"session": session, **part}]})[
    "parts"
][0]
save = lambda at: send(next=at["next"], hash=at["hash"], reports=[report])

first, second = send(), send()
need((first := save(first))["status"] == "saved", "the first cannot save")
if is_revoked:
    group.must("revoke", "van")
need((second := save(second))["status"] == "doubtful", "the second's part is not doubted")
if is_revoked:
    group.must("enroll", "van", "--replace", "--gateway", "depot")
need(save(first)["status"] == "saved", "the first cannot go on")
print("the second's part is answered", (second := save(second))["status"])
if second["status"] != "saved":
    need(save(second)["status"] == "saved", "it cannot be sent again")
stored = group.await_count("van", 5)
verdict(stored < 3, f"three reports were called saved, and the session has {stored}")
