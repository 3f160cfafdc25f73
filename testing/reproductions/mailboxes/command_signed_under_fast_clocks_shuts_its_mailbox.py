"""P40, P308 and `docs/architecture.md`: "wrong clocks can only misdate reports".

A source of time is ten days fast for some seconds, for three of five servers and for one sender. That sender signs a
setting, and the van takes it. Then every clock is right again. No new value of that setting is taken, whatever its key. And
once 32 more commands have pushed the first out, the mailbox refuses every command of every sender, for ten days.

With --control no clock is wrong.
"""

import base64
import hashlib
import os
import struct
import sys
import time
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key

import https
from group import need, verdict, wait_for
from rig import Rig

ERROR_S = 0 if "--control" in sys.argv else 10 * 86400
group = Rig([2, 2, 1], shim=True).found()
for name in "settings", "dispatch":
    group.must("credential", "issue", "sender", name)
group.must("enroll", "van")
session = https.call(group, 5, "reader", "GET", "/v1/vehicles/van")[1]["session"]
receive = lambda: group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "true")


def send(sender, setting=b"", ahead_s=0):
    """Why it is refused, if it is."""
    folder, id, issued = f"credentials/{sender}.sender", os.urandom(16), int((time.time() + ahead_s) * 1000)
    key = load_pem_private_key(Path(group.dir, folder, "key.pem").read_bytes(), None)
    command = id + struct.pack(">QQB", issued, issued + 86400_000, len(setting)) + setting + b"\0\1x"
    signature = key.sign(b"wrenfield command" + bytes.fromhex(session) + hashlib.sha256(command).digest())
    body = {
        "id": id.hex(),
        "issued_ms": issued,
        "expires_ms": issued + 86400_000,
        "setting": setting.decode(),
    }
    body["payload"] = base64.b64encode(b"x").decode()
    body["vehicles"] = [{"session": session, "signature": signature.hex()}]
    for _ in range(100):
        status, answer = https.call(group, 5, folder, "POST", "/v1/commands", body)
        if status == 200:
            return [it["reason"] for it in answer["refused"]]
        time.sleep(0.3)
    return need(False, f"no answer: {answer}")


group.dial("clock", ERROR_S, 1, 2, 3)
wait_for("the group's date", lambda: not send("settings", b"interval", ERROR_S))
receive()
group.dial("clock", "", 1, 2, 3)
wait_for("the right date", lambda: not send("dispatch"))
print("a new value of the setting is refused as", of_setting := send("settings", b"interval"))
for _ in range(4):
    need(not any(send("dispatch") for _ in range(8)), "a command is refused too soon")
    receive()
print("another sender's new command is refused as", of_another := send("dispatch"))
print("the group is", group.status().get("condition"))
verdict(of_setting or of_another, f"with every clock right, the refusals are {of_setting + of_another}")
