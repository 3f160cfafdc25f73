"""Every call that `openapi.yaml` describes, about vehicles that exist and vehicles that do not."""

import base64
import hashlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from group import need
from https import call

ROLES = {"gateway": "depot", "sender": "dispatch", "workshop": "garage"}
# One for each kind of call, so that none spoils another's answer.
VANS = "read", "rekeyed", "revoked", "erased", "refitted", "bridged"
# Only the root key can make their bodies, so these get no further than the parser.
SIGNED = (
    "PUT /v1/mandate",
    "PUT /v1/addresses",
    "POST /v1/bootstrap",
    "POST /v1/rekey/fresh",
    "POST /v1/recover",
    "POST /v1/upgrade/finalise",
    "POST /v1/prefixes",
    "POST /v1/unsafe-recovery",
)


class Call(NamedTuple):
    route: str
    # What takes the place of the parameter in the route.
    subject: object = ""
    body: object = ...
    query: str = ""
    role: str = "admin"

    def make(self, group, server):
        method, path = re.sub(r"\{.*\}", str(self.subject), self.route).split()
        folder = f"credentials/{ROLES[self.role]}.{self.role}" if self.role in ROLES else self.role
        return call(group, server, folder, method, path + self.query, self.body, timeout=120)


def signed_command(group, session):
    pem = open(f"{group.dir}/credentials/dispatch.sender/key.pem", "rb").read()
    name, issued = os.urandom(16), int(time.time() * 1000)
    expires = issued + 3_600_000
    dates = issued.to_bytes(8, "big") + expires.to_bytes(8, "big")
    digest = hashlib.sha256(name + dates + b"\0\0\4lock").digest()
    signature = load_pem_private_key(pem, None).sign(b"wrenfield command" + bytes.fromhex(session) + digest)
    vehicles = [{"session": session, "signature": signature.hex()}]
    payload = base64.b64encode(b"lock").decode()
    return {
        "id": name.hex(),
        "issued_ms": issued,
        "expires_ms": expires,
        "payload": payload,
        "vehicles": vehicles,
    }


def about_vehicles(group, name, sessions, shard, cursors):
    """`sessions` has one for each of VANS, and `cursors` one for each kind of list."""
    van, key = sessions["read"], os.urandom(31).hex() + "00"
    selection = {"id": "0" * 32, "vehicles": [van]}
    errand = {"session": sessions["bridged"], "fetch": True}
    part = {"session": sessions["bridged"], "next": 0, "hash": "0" * 32, "reports": ["aGk="]}
    return [
        Call("GET /v1/vehicles/{name}", name),
        Call("GET /v1/vehicles", query=f"?cursor={cursors['vehicles']}"),
        Call("GET /v1/sessions/{session}", van),
        Call("GET /v1/sessions/{session}/reports", van),
        Call("GET /v1/sessions/{session}/reports", van, query="?last=1"),
        Call("GET /v1/sessions/{session}/reports", van, query="?since_ms=1"),
        Call("GET /v1/feed", query=f"?shard={shard}"),
        Call("GET /v1/feed/{cursor}", cursors["feed"]),
        Call("POST /v1/commands", body=signed_command(group, van), role="sender"),
        *(
            Call(f"POST /v1/commands/{it}", body=selection)
            for it in ("status", "cancel", "abandon", "release")
        ),
        Call("GET /v1/commands/feed", query=f"?cursor={cursors['commands']}"),
        Call("GET /v1/sessions/{session}/commands", van),
        Call("GET /v1/commands/{id}/totals", "0" * 32),
        Call("POST /v1/commands/relay", body={"vehicles": [errand]}, role="gateway"),
        Call("POST /v1/batches", body={"writer": 1, "parts": [part]}, role="gateway"),
        Call(
            "POST /v1/replacements",
            body=[{"session": sessions["refitted"], "public_key": key}],
            role="workshop",
        ),
        Call("POST /v1/replacements/undo", body=[{"session": van, "key": "1" * 16}]),
        Call("PUT /v1/sessions/{session}/key", sessions["rekeyed"], key),
        Call("POST /v1/sessions/{session}/revoke", sessions["revoked"]),
        Call("POST /v1/sessions/{session}/confirm", van),
        Call("POST /v1/sessions/{session}/endings", van),
        Call("POST /v1/shards/{shard}/endings", shard, {"recovery": 0, "endings": []}),
        Call("DELETE /v1/sessions/{session}/alarm", van),
        Call("POST /v1/sessions/{session}/erase", sessions["erased"], {"below": 0, "all": True}),
        Call("POST /v1/sessions/{session}/purge", sessions["erased"]),
    ]


def about_the_group(van):
    """None changes which servers or shards the group has, so that its state lasts."""
    addresses = dict.fromkeys(("vehicles", "peers", "api"), "127.0.0.1:1")
    reservation = {"id": 1, "servers": [99], "hold_s": 0, "is_for_a_wipe": False, "revision": 0}
    plain_reads = "vehicles feed commands/feed status directory replicas server counters health openapi.yaml"
    return [
        *(Call(f"GET /v1/{it}") for it in [*plain_reads.split(), "bootstrap", "replacements"]),
        Call("GET /metrics"),
        *(Call(it, body={}) for it in SIGNED),
        Call("POST /v1/vehicles", body=[{"name": "read", "session": van, "public_key": "1" * 64}]),
        Call("PUT /v1/retention", body={"age_s": None}),
        Call("PUT /v1/redundancy", body="coded"),
        Call("PUT /v1/reservations", body=reservation),
        Call("PUT /v1/quota", body={"reports_per_s": 100, "bytes_per_s": 100_000, "backlog": 1000}),
        Call("PUT /v1/autosplit", body={"enabled": False, "min_reports_per_s": 9999, "window_s": 60}),
        Call("PUT /v1/placement", body={}),
        Call("PUT /v1/archive", body=None, query="?if_epoch=999999"),
        Call("POST /v1/archive/probe", body={}),
        Call("POST /v1/rekey", body={"id": 1}),
        Call("POST /v1/key-records", body=[]),
        Call("POST /v1/credentials", body=[], query="?confirm=true"),
        Call("DELETE /v1/alarms"),
        Call("PUT /v1/blocked-names/{name}", "thief"),
        Call("POST /v1/server/wipe-log"),
        Call("POST /v1/wiped", body={"server": 99}),
        Call("POST /v1/flush"),
        Call("POST /v1/compact", body={"id": 1}),
        Call("POST /v1/lost-history"),
        Call(
            "PUT /v1/servers/{id}",
            99,
            {"member": {"name": "x", "site": 99, "addresses": addresses, "draining": False}},
        ),
        Call("DELETE /v1/servers/{id}", 99),
        Call("POST /v1/servers/{id}/drain", 99),
        Call("DELETE /v1/servers/{id}/drain", 1),
        Call("POST /v1/shards/{shard}/split", 99),
        Call("PUT /v1/sites/{site}/shard", 99),
    ]


def check_covers_the_api(group, server, calls):
    status, description = Call("GET /v1/openapi.yaml").make(group, server)
    need(status == 200, f"no description: {description}")
    described = {
        f"{method.upper()} {path}"
        for path, item in re.findall(r"(?ms)^  (/\S+):\n(.*?)(?=^  /|^components:)", description)
        for method in re.findall(r"(?m)^    (get|put|post|delete|patch):", item)
    }
    odd = described ^ {it.route for it in calls}
    need(not odd, f"lib/every_call.py and openapi.yaml differ in {odd}")


def make_all(group, server, calls):
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(lambda it: it.make(group, server), calls))
