"""Only `saved` says that a part's reports are safe, and a gateway that follows the guide saves each exactly once.

A gateway's process has stored a part, which has yet to arrive. Its standby claims the van, and saves a later report
with equal bytes. The first is `fenced`, and claims again as the guide says. The van is then revoked, or with --move
given a tracker of its own, and is given back. The first process repeats its part under the new number, and is told
`saved`. It never was.

With --control the van is left alone, and the answer is `doubtful`, so the report is sent again.
"""

import base64
import sys

import https
from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--gateway", "depot")
ask = lambda method, path, body=...: https.call(
    group, 5, "credentials/depot.gateway", method, f"/v1/{path}", body
)[1]
session, report = ask("GET", "vehicles/van")["session"], base64.b64encode(b"door opened").decode()
send = lambda **part: ask("POST", "batches", {"parts": [{"session": session, **part}]})["parts"][0]
save = lambda writer, at: send(writer=writer, next=at["next"], hash=at["hash"], reports=[report])

first, standby = send(), send()
need(save(standby["writer"], standby)["status"] == "saved", "the standby cannot save")
need(save(first["writer"], first)["status"] == "fenced", "the first is not fenced")
writer = send()["writer"]
if "--control" not in sys.argv:
    group.must(*(["enroll", "van", "--replace"] if "--move" in sys.argv else ["revoke", "van"]))
    group.must("enroll", "van", "--replace", "--gateway", "depot")
answer = save(writer, first)
print("the repeat is answered", answer["status"])
if answer["status"] != "saved":
    need(save(writer, answer)["status"] == "saved", "it cannot be sent again")
stored = group.await_count("van", 5)
verdict(stored < 2, f"two reports were called saved, and the session has {stored}")
