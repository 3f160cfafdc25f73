#!/usr/bin/env python3
"""Turns the JSON that `wrenfield enroll` writes into the bytes of a `wrenfield_credentials`.

Usage: credentials.py < credentials.json > credentials.bin

A vehicle that made its own key pair has no private key in the file. Its place is then zeros, for the
firmware to fill unless the key is in a secure element.
"""

import json
import sys

given = json.load(sys.stdin)
if given["version"] != 4:
    sys.exit(f"these credentials are of version {given['version']}, and the library knows only 4")
certificate, handshake = given["certificate"], given["handshake_key"]
fields = [
    given.get("private_key", "00" * 32),
    certificate["public"],
    f"{certificate['session']:016x}",
    certificate["issuer"],
    certificate["signature"],
    f"{handshake['series']:04x}{handshake['date']:08x}",
    handshake["public"],
    handshake["root"],
    handshake["successor"],
    handshake["signature"],
    given.get("pass", "00" * 8),
]
sys.stdout.buffer.write(bytes.fromhex("".join(fields)))
