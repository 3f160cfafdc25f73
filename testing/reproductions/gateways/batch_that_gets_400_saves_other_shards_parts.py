"""A malformed batch saves nothing. Each part is judged by itself, and the answer has each part's status.

A gateway's batch has a sound part, a claim of a vehicle that its twin is writing for, and a part whose `writer` is 0,
which `openapi.yaml` forbids. That last one is in another shard. The call gets 400 with no `parts`, yet the sound part
is saved and the twin is fenced. No fault is needed.

With --control all three are in one shard.
"""

import base64
import sys
import time

import https
from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "gateway", "depot")
ask = lambda method, path, body=...: https.call(
    group, 5, "credentials/depot.gateway", method, f"/v1/{path}", body
)


def claim(name, home):
    group.must("enroll", name, "--gateway", "depot", "--home", home)
    session = ask("GET", f"vehicles/{name}")[1]["session"]
    at = ask("POST", "batches", {"parts": [{"session": session}]})[1]["parts"][0]
    need(at["status"] == "claimed", f"no claim: {at}")
    position = {key: at[key] for key in ("writer", "next", "hash")}
    return {"session": session, "reports": [base64.b64encode(name.encode()).decode()], **position}


sound, twins = claim("sound", "s1"), claim("twins", "s1")
bad = {**claim("bad", "s1" if "--control" in sys.argv else "s2"), "writer": 0}
status, answer = ask("POST", "batches", {"parts": [sound, {"session": twins["session"]}, bad]})
print(status, answer)
need(status != 200, "the malformed part was taken")
time.sleep(2)
saved = group.await_count("sound", 5)
twin = ask("POST", "batches", {"parts": [twins]})[1]["parts"][0]["status"]
verdict(
    not answer.get("parts") and (saved or twin == "fenced"),
    f"the batch got {status}, and saved {saved} reports; the twin's next part is `{twin}`",
)
