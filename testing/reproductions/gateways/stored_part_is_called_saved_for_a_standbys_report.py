"""Only `saved` says that a part's reports are safe. `docs/gateway.md`: "a stored part may be repeated under a later number".

A gateway that chooses its numbers asks for a van's position, stores a part, and crashes before it has sent it. Its standby
starts, asks for the position too, and saves the van's next report, which has equal bytes. The first starts again under a later
number, repeats its stored part, and is told `saved`. It never was. Every process has asked, and no two share a number.

With --control the group issues the numbers.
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


class Process:
    def __init__(self, started):
        self.batch, self.part = {} if "--control" in sys.argv else {"writer": started}, {"session": session}

    def send(self, **part):
        answer = ask("POST", "batches", {**self.batch, "parts": [{**self.part, **part}]})["parts"][0]
        self.part.update({"writer": answer["writer"]} if answer["status"] == "claimed" else {})
        return answer

    def save(self, at):
        return self.send(next=at["next"], hash=at["hash"], reports=[report])


now = int(time.time())
first, standby, again = Process(now - 20), Process(now - 10), Process(now)
stored_at = first.send()
need(standby.save(standby.send())["status"] == "saved", "the standby cannot save")
if "--control" in sys.argv:
    need(first.save(stored_at)["status"] == "fenced", "its stored number is not fenced")
    again.send()
answer = again.save(stored_at)
print("the repeat is answered", answer["status"])
if answer["status"] != "saved":
    need(again.save(answer)["status"] == "saved", "it cannot be sent again")
stored = group.await_count("van", 5)
verdict(stored < 2, f"two reports were called saved, and the session has {stored}")
