"""A gateway's fetch, a send and a cancel each name a van, and a session of a site that the group does not have, as after
a restore from before that site. The van must be served, and only the other refused."""

import base64
import hashlib
import os
import struct
import time
from pathlib import Path

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from group import Group, verdict, wait_for
from https import call

GATEWAY, SENDER = "credentials/depot.gateway", "credentials/dispatch.sender"
group = Group([2, 2, 1]).found()
group.must("credential", "issue", "gateway", "depot")
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van", "--gateway", "depot")
key = load_pem_private_key(Path(group.dir, SENDER, "key.pem").read_bytes(), None)


def ask(folder, path, body=...):
    answers = []

    def is_answered():
        answers.append(call(group, 1, folder, "GET" if body is ... else "POST", f"/v1/{path}", body))
        return answers[-1][0] not in (0, 503)

    wait_for(f"an answer to {path}", is_answered)
    return answers[-1]


def outcome(folder, path, body):
    status, answer = ask(folder, path, body)
    if status != 200:
        return status
    refused = {it["session"]: it["reason"] for it in answer["refused"]}
    return [it["session"] for it in answer["commands"]], refused


def send(*sessions):
    id, issued = os.urandom(16), int(time.time() * 1000)
    digest = hashlib.sha256(id + struct.pack(">QQBH", issued, issued + 3600_000, 0, 2) + b"hi").digest()
    signatures = {it: key.sign(b"wrenfield command" + bytes.fromhex(it) + digest).hex() for it in sessions}
    body = {"id": id.hex(), "issued_ms": issued, "expires_ms": issued + 3600_000}
    body["payload"] = base64.b64encode(b"hi").decode()
    body["vehicles"] = [{"session": it, "signature": signatures[it]} for it in sessions]
    return id.hex(), outcome(SENDER, "commands", body)


def fetch(*sessions):
    errands = [{"session": it, "fetch": True} for it in sessions]
    return outcome(GATEWAY, "commands/relay", {"vehicles": errands})


van = ask("reader", "vehicles/van")[1]["session"]
lost = "0040" + van[4:]
send(van)
id, sent = send(lost, van)
cancelled = outcome(SENDER, "commands/cancel", {"id": id, "vehicles": [lost, van]})
seen = [sent, cancelled, fetch(lost, van), fetch(lost)]
wanted = [([van], {lost: it}) for it in ("unknown_vehicle", "unknown_vehicle", "not_given")]
verdict(seen != [*wanted, ([], {lost: "not_given"})], f"a send, a cancel and two fetches gave {seen}")
