"""P632: a cancel of an id that a mailbox lacks bars that id for 30 days, since its `send` may still be on its way.

A `send` gets no answer, and its sender cancels it. Three of five servers' clocks are then 31 days fast for 8 s. No
server stops. The `send` now arrives, as the same signed bytes, and the van carries it out.

With --control no clock is wrong.
"""

import base64
import hashlib
import struct
import sys
import time
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key

import https
from group import verdict
from rig import Rig

group = Rig([2, 2, 1], shim=True).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
FOLDER, ID, TEXT = "credentials/dispatch.sender", "17" * 16, b"UNLOCK THE DOORS"
ask = lambda method, path, body=...: https.call(group, 5, FOLDER, method, f"/v1/{path}", body)
session, issued = ask("GET", "vehicles/van")[1]["session"], int(time.time() * 1000)
command = bytes.fromhex(ID) + struct.pack(">QQBH", issued, issued + 86400_000, 0, len(TEXT)) + TEXT
key = load_pem_private_key(Path(group.dir, FOLDER, "key.pem").read_bytes(), None)
signature = key.sign(b"wrenfield command" + bytes.fromhex(session) + hashlib.sha256(command).digest())
body = {
    "id": ID,
    "issued_ms": issued,
    "expires_ms": issued + 86400_000,
    "payload": base64.b64encode(TEXT).decode(),
}
body["vehicles"] = [{"session": session, "signature": signature.hex()}]

print("the cancel:", ask("POST", "commands/cancel", {"id": ID, "vehicles": [session]}))
if "--control" not in sys.argv:
    group.dial("clock", 31 * 86400, 1, 2, 3)
time.sleep(8)
group.dial("clock", "", 1, 2, 3)
time.sleep(8)
print("the late send:", ask("POST", "commands", body))
done = group.run("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat >&2").stderr
verdict(
    TEXT.decode() in done,
    f"the van {'carried out' if TEXT.decode() in done else 'never got'} the command that was barred",
)
