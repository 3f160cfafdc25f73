"""A server that has a vehicle's traffic in its hands, and lies to the real library about commands."""

import hashlib
import json
import os
import socket
import threading
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV
from cryptography.hazmat.primitives.serialization import load_pem_private_key

import wire
from handshake import Noise, agree
from inbox import FETCH, FILLER, RECEIPT, Outcome
from kit import Probe, credentials_of, with_a_van
from wire import Extra, Kind


class Liar:
    """It stands where server 9 would. The van is made to trust its handshake key, as if that were stolen."""

    def __init__(self, group, envelopes):
        self.key, self.envelopes, self.outcomes = X25519PrivateKey.generate(), envelopes, []
        credentials = json.loads((file := Path(credentials_of(group))).read_text())
        credentials["handshake_key"]["public"] = self.key.public_key().public_bytes_raw().hex()
        file.write_text(json.dumps(credentials))
        hour = (3_600_000).to_bytes(4, "big")
        self.offer = bytes(1) + os.urandom(48) + hour * 2 + bytes(6) + hour + bytes(21)
        self.grant = wire.Grant.parse(self.offer, 0)
        self.link = socket.socket(type=socket.SOCK_DGRAM)
        self.link.bind((f"{group.net}.9", 27100))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            datagram, source = self.link.recvfrom(2048)
            self.link.sendto((self.welcome if datagram[0] == Kind.HELLO else self.answer)(datagram), source)

    def welcome(self, hello):
        noise, ephemeral, own = Noise(), hello[23:55], X25519PrivateKey.generate()
        for part in b"wrenfield 3" + hello[1:7], self.key.public_key().public_bytes_raw(), ephemeral:
            noise.mix(part)
        noise.mix_key(agree(self.key, ephemeral))
        noise.mix_key(agree(self.key, static := noise.open(hello[55:103])))
        noise.open(hello[103:])
        noise.mix(public := own.public_key().public_bytes_raw())
        noise.mix_key(agree(own, ephemeral))
        noise.mix_key(agree(own, static))
        head = bytes([Kind.WELCOME]) + public + noise.seal(b"")
        noise.mix_key(b"")
        return head + AESGCMSIV(noise.key).encrypt(bytes(12), bytes(1) + self.offer, None)

    def answer(self, packet):
        epoch, number, extras = self.grant.clock.epoch, packet[18:20], {}
        rest = AESGCMSIV(self.grant.packet_key(epoch)).decrypt(bytes(10) + number, packet[20:], packet[:20])[
            2:
        ]
        while len(rest) >= 2 and rest[0] >= wire.EXTRA:
            extras[rest[0] - wire.EXTRA], rest = rest[2 : 2 + rest[1]], rest[2 + rest[1] :]
        receipt, waiting = extras.get(RECEIPT), lambda: b"".join(self.envelopes[len(self.outcomes) :][:1])
        if receipt and receipt[:16] == waiting()[:16] and receipt[16] != Outcome.RECEIVED:
            self.outcomes.append(receipt[16])
        kind, body = Kind.MAIL, bytes([-(-len(waiting()) // 8)])
        if (offset := extras.get(FETCH)) and waiting():
            body += len(self.outcomes).to_bytes(8, "big") + len(waiting()).to_bytes(2, "big") + offset
            body += waiting()[wire.number(offset) :][: len(packet) - 44]
        elif not {FETCH, RECEIPT} & set(extras):
            kind, body = Kind.LONG_ACK, bytes([wire.Outcome.SAVED]) + bytes(22)
        head = bytes([kind]) + number + os.urandom(12)
        return head + AESGCMSIV(self.grant.ack_key(epoch, wire.number(number))).encrypt(head[3:], body, head)


def envelope_for(group, name, payload):
    """As the group's own servers give it."""
    group.must("command", "send", name, "--key", payload, "--payload", payload)
    probe = Probe(group, name).connect()
    assert probe.saves()
    while True:
        fetch = probe.packet([], extras=[Extra(FETCH, bytes(2)), *[Extra(FILLER, bytes(250))] * 2])
        probe.link.sendto(fetch.datagram, probe.to)
        for reply in probe.replies(1):
            if reply[0] == Kind.MAIL and (body := probe.grant.open_mail(reply, fetch)) and body[13:]:
                group.must("command", "cancel", name, "--key", payload, "--force")
                return body[13:]


def a_lying_server_cannot_make_alter_redirect_or_repeat_a_command():
    """P219"""
    group, other = with_a_van(), with_a_van()
    group.must("enroll", "cab")
    for each in group, other:
        each.must("credential", "issue", "sender", "dispatch")
    altered, extended, signed_anew, keyed_anew, genuine = (
        envelope_for(group, "van", f"lock {n}") for n in range(5)
    )
    thief, end = Ed25519PrivateKey.generate(), 35 + len("lock 0")
    pem = Path(f"{group.dir}/credentials/dispatch.sender/key.pem").read_bytes()
    keys = [it.public_key().public_bytes_raw() for it in (load_pem_private_key(pem, None), thief)]

    def sign(envelope):
        session = Probe(group).credentials.session.to_bytes(8, "big")
        claim = b"wrenfield command" + session + hashlib.sha256(envelope[:end]).digest()
        return envelope[:end] + thief.sign(claim) + envelope[end + 64 :]

    assert keys[0] in keyed_anew
    forged = [
        altered.replace(b"lock", b"open"),
        extended[:24] + bytes([1]) + extended[25:],
        sign(signed_anew),
        sign(keyed_anew.replace(*keys)),
        envelope_for(group, "cab", "another vehicle's"),
        envelope_for(other, "van", "another root's"),
    ]
    later = envelope_for(group, "van", "lock 5")
    liar = Liar(group, [*forged, genuine, later, genuine])
    group.must("receive", "van", "--to", group.addresses(9)[0], "--exec", f"cat >> {group.root}/done")
    assert liar.outcomes == [Outcome.UNTRUSTED] * len(forged) + [Outcome.DONE] * 2 + [Outcome.REPEAT]
    assert Path(f"{group.root}/done").read_text() == "lock 4lock 5"
