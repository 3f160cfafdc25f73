"""Attacks on the design, as docs/protocol.md and docs/threat-model.md describe it."""

import json
import os
import select
import time
from dataclasses import replace

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from api import Connection, tls_context
from group import VEHICLES_PORT, wait_until
from handshake import Handshake
from link import open_socket
from wire import Grant, Kind, Outcome, number

SILENCE_S = 1.5


class Intruder:
    """A session worked by hand, one datagram at a time."""

    def __init__(self, stage, server):
        self.credentials, self.server = stage.enroll(), server
        self._stage, self._numbers = stage, iter(range(1 << 32))
        self.grant = self.welcome(self.credentials)
        self.insist(0, [])

    def welcome(self, credentials):
        handshake = Handshake(credentials)

        def grant():
            for reply in exchange(self.server, [handshake.hello()], first_only=True):
                handshake.take_cookie(reply)
                body = handshake.open_welcome(reply)
                if body and body[0] == Outcome.SAVED:
                    return Grant.parse(body[1:], time.monotonic())
            return None

        return wait_until("a welcome", grant)

    def packet(self, first, reports, grant=None):
        return (grant or self.grant).seal_packet(next(self._numbers), first, reports)

    def packet_with_body(self, body):
        header = self.packet(0, [])[:26]
        return header + AESGCMSIV(self.grant.packet_key).encrypt(bytes(8) + header[-4:], body, header)

    def ask(self, first, reports, grant=None, server=None):
        """The outcomes that one packet draws."""
        grant = grant or self.grant
        replies = exchange(server or self.server, [self.packet(first, reports, grant)], first_only=True)
        return [ack.outcome for reply in replies if (ack := grant.open_ack(reply, 0))]

    def insist(self, first, reports, grant=None, server=None):
        wait_until("an ack", lambda: Outcome.SAVED in self.ask(first, reports, grant, server))

    def saved(self):
        connection = Connection(self.server.host, self._stage.reader_tls)
        read = wait_until("a query", lambda: connection.read(self.credentials.session))
        return [report for _, report in read.reports]


def exchange(server, datagrams, first_only=False):
    """Sends from a new port, and gives the replies that come before a silence."""
    replies = []
    with open_socket() as socket:
        for datagram in datagrams:
            socket.sendto(datagram, (server.host, VEHICLES_PORT))
            while select.select([socket], [], [], 0.0005)[0]:
                replies.append(socket.recv(2048))
        while not (first_only and replies) and select.select([socket], [], [], SILENCE_S)[0]:
            replies.append(socket.recv(2048))
    return replies


def with_a_lone_server(stage):
    """A server that has never seen the session, and can reach nobody, must still open its packet."""
    greeter, *others = stage.group.servers
    intruder = Intruder(stage, greeter)
    stage.faults.kill(greeter)
    stage.faults.cut_off(others[0])
    outcomes = wait_until(
        "a sealed reply from a server that is cut off", lambda: intruder.ask(0, [b"0"], server=others[0])
    )
    stage.tried("any server", outcomes == [Outcome.BUSY], "a server that is cut off opens it, and says Busy")
    stage.faults.heal()
    for seq, server in enumerate(others):
        intruder.insist(seq, [b"%d" % seq], server=server)
        stage.tried(
            "any server", True, f"server {server.id} saves a report while the handshake's server is dead"
        )
    stage.recover()


def on_datagrams(stage, dice):
    server = stage.group.servers[0]
    intruder, neighbour = Intruder(stage, server), Intruder(stage, server)
    genuine = intruder.packet(0, [b"never delivered intact"])
    borrowed = replace(intruder.grant, ticket=neighbour.grant.ticket)
    seq = bytes(5)
    unanswerable = {
        "a packet with any one bit flipped": [flip(genuine, bit) for bit in range(8 * len(genuine))],
        "a packet cut short or lengthened": [genuine[:n] for n in range(len(genuine))] + [genuine + b"\0"],
        "one vehicle's key with another's ticket": [intruder.packet(0, [b"x"], borrowed)],
        "a packet sealed with the ack key": [
            intruder.packet(0, [b"x"], replace(intruder.grant, packet_key=intruder.grant.ack_key))
        ],
        "junk of every kind": [bytes([dice.randint(0x10, 0x18)]) + os.urandom(n) for n in range(0, 1400, 3)],
        "a sealed body that breaks the format": [
            intruder.packet_with_body(body)
            for body in (
                *(bytes([flags]) + seq + b"x" for flags in (0x04, 0x08, 0x10, 0x20, 0x40, 0x80)),
                b"\x00" + seq + bytes(1025),
                b"\x01" + seq + b"\x04\x01" + bytes(1025),
                b"\x01" + seq + b"\x00\x09short",
                b"\x01" + seq + b"\x00\x01x" * 256,
                b"\x01" + seq + b"\x00\x01x\x00\x00\x00\x01y",
                b"\x01" + seq + (b"\x02\x58" + bytes(600)) * 2,
                b"\x00\x00",
            )
        ],
    }
    for what, datagrams in unanswerable.items():
        replies = exchange(server, datagrams)
        stage.tried(
            "forgery",
            all(r[0] in (Kind.EXPIRED, Kind.COOKIE, Kind.NEW_KEY) for r in replies),
            f"no ack for {what}",
        )

    last = (1 << 40) - 1
    exchange(server, [intruder.packet(first, [b"x"] * 255) for first in (1, last - 255, last - 254, last)])
    exchange(
        server,
        [intruder.packet_with_body(bytes([dice.randrange(4), 1]) + os.urandom(n)) for n in range(4, 600)],
    )
    stage.tried(
        "forgery", intruder.saved() == neighbour.saved() == [], "none of those datagrams saves anything"
    )

    short = intruder.packet_with_body(b"\x02" + seq)
    longest = max(map(len, exchange(server, [short, short])), default=0)
    stage.tried("sizes", longest <= len(short), "a short packet that wants a grant draws no longer reply")
    asking = intruder.grant.seal_packet(1 << 31, 0, [], wants_grant=True)
    acks = (intruder.grant.open_ack(reply, time.monotonic()) for reply in exchange(server, [asking]))
    for next_hours in (ack.grant for ack in acks if ack and ack.grant):
        intruder.ask(0, [b"early"], next_hours)
        stage.tried("forgery", intruder.saved() == [], "the next period's key saves nothing before its time")

    extremes = [b"1", bytes(1024)]
    for first, report in enumerate(extremes):
        intruder.insist(first, [report])
    stage.tried("sizes", intruder.saved() == extremes, "reports of 1 and of 1,024 bytes are saved")


def on_handshakes(stage):
    server = stage.group.servers[1]
    intruder, neighbour = Intruder(stage, server), Intruder(stage, server)
    own, theirs = intruder.credentials, neighbour.credentials
    hello = Handshake(own).hello()
    forgeries = {
        "another's certificate": [Handshake(replace(theirs, private_key=own.private_key)).hello()],
        "another's session": [Handshake(replace(own, session=theirs.session)).hello()],
        "a blank signature": [Handshake(replace(own, signature=bytes(64))).hello()],
        "a key of low order": [hello[:18] + bytes(32) + hello[50:]],
        "an altered message": [flip(hello, 8 * at) for at in range(18, len(hello))],
    }
    for what, hellos in forgeries.items():
        replies = exchange(server, hellos)
        stage.tried(
            "forgery", all(r[0] != Kind.WELCOME for r in replies), f"no welcome for a hello with {what}"
        )

    exchange(server, [hello] * 20)
    intruder.insist(0, [b"a"])
    stage.tried("forgery", True, "a replayed hello does not unseat the vehicle")

    first, pocketed, replaced = intruder.welcome(own), intruder.welcome(own), intruder.grant
    stage.tried("forgery", first.ticket != pocketed.ticket, "two handshakes never share a key")
    intruder.insist(0, [], first)
    for server in stage.group.servers:
        for grant in (pocketed, replaced):
            intruder.ask(1, [b"fenced off"], grant, server)
    stage.tried("forgery", intruder.saved() == [b"a"], "only the generation committed last can save")


def on_the_api(stage):
    group, session = stage.group, f"/v1/sessions/{stage.honest[0].session:016x}"
    host, trusted, foreign = group.servers[0].host, group.dir / "reader", group.scratch / "foreign"
    group.found_another(foreign)
    reads = [("GET", path) for path in (f"{session}/reports", session, "/v1/status", "/v1/directory")]
    writes = [
        ("POST", f"{session}/revoke", "{}"),
        ("POST", "/v1/rekey", "{}"),
        ("POST", "/v1/rekey/fresh", "{}"),
        ("POST", "/v1/servers/2/drain", "{}"),
        ("DELETE", "/v1/servers/2"),
        ("PUT", "/v1/servers/9", "{}"),
    ]
    callers = {
        "a caller with no certificate": (None, reads + writes),
        "another group's admin": (foreign / "admin", reads + writes),
        "a reader": (trusted, writes),
    }
    for who, (identity, calls) in callers.items():
        connection = Connection(host, tls_context(trusted, identity))
        for call in calls:
            status, _ = connection.call(*call)
            stage.tried(
                "api", status in (None, 401, 403), f"{who} is refused {call[0]} {call[1]} (got {status})"
            )

    admin = Connection(host, tls_context(trusted, group.dir / "admin"), timeout_s=20)
    secrets = [secret.hex().encode() for secret in Loot(group.servers[0]).secrets()]
    for path in ("/v1/directory", "/v1/status", "/v1/counters"):
        body = admin.call("GET", path)[1] or b""
        stage.tried("api", not any(secret in body for secret in secrets), f"{path} shows no seed or secret")
    most = (1 << 64) - 1
    odd = [
        f"{session}/reports?{query}"
        for query in (f"from={most}&limit={most}", f"last={most}", "from=-1", "limit=0")
    ]
    for path in (*odd, f"/v1/sessions/{most:x}/reports", "/v1/sessions/%00/reports", "/v1/../group.secret"):
        status, _ = admin.call("GET", path)
        stage.tried("api", status != 500, f"GET {path} is answered or refused in good order (got {status})")


def with_a_stolen_server(stage, stolen):
    group, loot = stage.group, Loot(stolen)
    victim = Intruder(stage, group.servers[0])
    session, old = victim.credentials.session, victim.grant
    # The documents admit this much. It also shows that the forgeries below are well made.
    stage.tried(
        "theft",
        loot.forge(old.epoch, loot.contents(old)).packet_key == old.packet_key,
        "keys derive as documented",
    )

    stage.operate("remove", "--now", stolen.id)
    group.forget(stolen)
    for server in group.servers:
        connection = Connection(server.host, tls_context(stolen.folder, stolen.folder))
        status, _ = connection.call("GET", f"/v1/sessions/{session:016x}/reports")
        stage.tried("theft", status != 200, f"server {server.id} refuses a removed server's certificate")
    stage.recover()
    stage.rekey(fresh=True)
    time.sleep(10)

    # The thief tries the key that it had, and those of every epoch nearby, also as a new generation.
    series, period, step = old.epoch[0], number(old.epoch[1:4]), old.epoch[4]
    epochs = [
        bytes([series + a]) + (period + b).to_bytes(3, "big") + bytes([c])
        for a in (0, 1)
        for b in (0, 1)
        for c in (*range(step + 3), 255)
    ]
    current = loot.contents(old)
    offered = current[:8] + (number(current[8:11]) + 1).to_bytes(3, "big") + bytes(5)
    forged = [
        victim.packet(0, [b"forged"], loot.forge(e, contents))
        for e in epochs
        for contents in (current, offered)
    ]
    for server in group.servers:
        exchange(server, forged)
    stage.tried("theft", victim.saved() == [], "after a fresh rekey, a removed server's secrets save nothing")


class Loot:
    """The secrets in a server's folder, and what docs/protocol.md says can be derived from them."""

    def __init__(self, server):
        self._group_secret = bytes.fromhex((server.folder / "group.secret").read_text())
        seeds = json.loads((server.folder / "founding.json").read_text())["seeds"]
        self._handshake_seed = bytes.fromhex(seeds["handshake"]["seed"])
        self._seeds = {int(period): bytes.fromhex(seed) for period, seed in seeds["periods"].items()}

    def secrets(self):
        return [self._group_secret, self._handshake_seed, *self._seeds.values()]

    def contents(self, grant):
        """The session and generation in a ticket."""
        return self._ticket_cipher(grant.epoch).decryptor().update(grant.ticket)

    def forge(self, epoch, contents):
        ticket = self._ticket_cipher(epoch).encryptor().update(contents)
        keys = blake3(ticket, key=self._derive(b"session", epoch)).digest(64)
        return Grant(epoch, ticket, keys[:32], keys[32:], 0, 0)

    def _ticket_cipher(self, epoch):
        return Cipher(algorithms.AES(self._derive(b"ticket", epoch)), modes.ECB())

    def _derive(self, label, epoch):
        return blake3(
            self._seeds[number(epoch[1:4])] + label + b"\0" + epoch, key=self._group_secret
        ).digest()


def flip(datagram, bit):
    altered = bytearray(datagram)
    altered[bit // 8] ^= 1 << bit % 8
    return bytes(altered)
