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
from wire import Epoch, Grant, Kind, Outcome, Position, kind_of, number

SILENCE_S = 1.5


class Intruder:
    """A session worked by hand, one datagram at a time."""

    def __init__(self, stage, server, credentials=None):
        self.credentials, self.server = credentials or stage.enroll(), server
        self._stage, self._numbers = stage, iter(range(1 << 16))
        self.grant = self.welcome(self.credentials)
        self.insist([], [])

    def welcome(self, credentials):
        return wait_until("a welcome", lambda: greet(self.server, credentials))

    def packet(self, before, reports, grant=None, epoch=None):
        """`before` are the reports that the session is taken to have."""
        grant, start = grant or self.grant, Position().after(*before)
        return grant.seal_packet(next(self._numbers), epoch or grant.clock.epoch, start, reports, padded=True)

    def packet_with_body(self, framed, body):
        return self.grant.seal_body(next(self._numbers), self.grant.clock.epoch, framed, body)

    def ask(self, before, reports, grant=None, server=None, epoch=None):
        """The outcomes that one packet draws."""
        packet = self.packet(before, reports, grant, epoch)
        replies = exchange(server or self.server, [packet.datagram], first_only=True)
        acks = ((grant or self.grant).open_ack(reply, [packet], 0) for reply in replies)
        return [ack.outcome for ack in acks if ack]

    def insist(self, before, reports, grant=None, server=None):
        wait_until("an ack", lambda: Outcome.SAVED in self.ask(before, reports, grant, server))

    def saved(self):
        connection = Connection(self.server.host, self._stage.reader_tls)
        read = wait_until("a query", lambda: connection.read(self.credentials.session))
        return [report for _, report in read.reports]


def greet(server, credentials):
    """The grant that a handshake draws, if any."""
    handshake = Handshake(credentials)
    for _ in range(2):  # the first may draw a cookie
        for reply in exchange(server, [handshake.hello()], first_only=True):
            handshake.take_cookie(reply)
            body = handshake.open_welcome(reply)
            if body and body[0] == Outcome.GRANT:
                return Grant.parse(body[1:], time.monotonic())
    return None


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
        "a sealed reply from a server that is cut off", lambda: intruder.ask([], [b"0"], server=others[0])
    )
    stage.tried("any server", outcomes == [Outcome.BUSY], "a server that is cut off opens it, and says Busy")
    stage.faults.heal()
    for seq, server in enumerate(others):
        intruder.insist([b"%d" % n for n in range(seq)], [b"%d" % seq], server=server)
        stage.tried(
            "any server", True, f"server {server.id} saves a report while the handshake's server is dead"
        )
    stage.recover()


def on_datagrams(stage, dice):
    server = stage.group.servers[0]
    intruder, neighbour = Intruder(stage, server), Intruder(stage, server)
    genuine = intruder.packet([], [b"never delivered intact"]).datagram
    borrowed = replace(intruder.grant, ticket=neighbour.grant.ticket)
    epoch, seq = intruder.grant.clock.epoch, bytes(2)
    kinds = [*range(0x20, 0x49), 0x80 + intruder.grant.seed_number, 0xA0, 0xBF, 0xC0]
    unanswerable = {
        "a packet with any one bit flipped": [flip(genuine, bit) for bit in range(8 * len(genuine))],
        "a packet cut short or lengthened": [genuine[:n] for n in range(len(genuine))] + [genuine + b"\0"],
        "one vehicle's key with another's ticket": [intruder.packet([], [b"x"], borrowed).datagram],
        "a packet sealed as an ack would be": [
            genuine[:20]
            + AESGCMSIV(key).encrypt(first + bytes(9) + genuine[18:20], seq + bytes(20), genuine[:20])
            for key, first in (
                (intruder.grant.ack_key(epoch, int.from_bytes(genuine[18:20], "big")), b"\x01"),
                (intruder.grant.ack_key(epoch, int.from_bytes(genuine[18:20], "big")), b"\x00"),
                (intruder.grant.packet_key(epoch), b"\x01"),
            )
        ],
        "the key of 16 periods later": [
            intruder.packet([], [b"x"], epoch=Epoch(epoch.period + 16, epoch.step)).datagram
        ],
        "junk of every kind": [bytes([dice.choice(kinds)]) + os.urandom(n) for n in range(0, 1400, 3)],
        "a sealed body that breaks the format": [
            intruder.packet_with_body(framed, body)
            for framed, body in (
                (False, seq + bytes(1025)),
                (False, seq),
                (True, seq + b"\x04\x01" + bytes(1025)),
                (True, seq + b"\x00\x19shorter than it says"),
                (True, seq + b"\x00\x01x" * 256),
                (True, seq + b"\x00\x01x" + bytes(9) + b"\x01y"),
                (True, seq + (b"\x02\x58" + bytes(600)) * 2),
                (True, b"\x00"),
            )
        ],
    }
    for what, datagrams in unanswerable.items():
        replies = exchange(server, datagrams)
        stage.tried(
            "forgery",
            all(kind_of(r) in (Kind.EXPIRED, Kind.COOKIE, Kind.NEW_KEY) for r in replies),
            f"no ack for {what}",
        )

    firsts = (1, 32767 - 255, 32767, 32768, 65536 - 255)
    exchange(server, [intruder.packet_with_body(True, n.to_bytes(2, "big") + b"\0\1x" * 255) for n in firsts])
    exchange(
        server,
        [intruder.packet_with_body(dice.random() < 0.5, b"\x01" + os.urandom(n)) for n in range(4, 600)],
    )
    stage.tried(
        "forgery", intruder.saved() == neighbour.saved() == [], "none of those datagrams saves anything"
    )

    short = intruder.packet_with_body(True, seq + b"\0")
    longest = max(map(len, exchange(server, [short, short])), default=0)
    stage.tried("sizes", longest <= len(short), "an empty packet that is not padded draws no longer reply")
    intruder.ask([], [b"early"], epoch=Epoch(epoch.period + 1, epoch.step))
    stage.tried("forgery", intruder.saved() == [], "the next period's key saves nothing before its time")

    extremes = [b"1", bytes(1024)]
    for first, report in enumerate(extremes):
        intruder.insist(extremes[:first], [report])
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
        "an unknown issuer": [Handshake(replace(own, issuer=bytes(4))).hello()],
        "a key of low order": [hello[:23] + bytes(32) + hello[55:]],
        "an altered message": [flip(hello, 8 * at) for at in range(23, len(hello))],
    }
    for what, hellos in forgeries.items():
        replies = exchange(server, hellos)
        stage.tried(
            "forgery", all(r[0] != Kind.WELCOME for r in replies), f"no welcome for a hello with {what}"
        )

    exchange(server, [hello] * 20)
    intruder.insist([], [b"a"])
    stage.tried("forgery", True, "a replayed hello does not unseat the vehicle")

    first, pocketed, replaced = intruder.welcome(own), intruder.welcome(own), intruder.grant
    stage.tried("forgery", first.ticket != pocketed.ticket, "two handshakes never share a key")
    intruder.insist([b"a"], [], first)
    for server in stage.group.servers:
        for grant in (pocketed, replaced):
            intruder.ask([b"a"], [b"fenced off"], grant, server)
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
        *(
            ("PUT", f"/v1/{path}", "{}")
            for path in ("retention", "redundancy", "quota", "autosplit", "archive")
        ),
        ("PUT", f"{session}/key", "{}"),
        *(("POST", f"/v1/{path}", "{}") for path in ("vehicles", "bootstrap", "recover")),
        *(("POST", f"/v1/{path}", "{}") for path in ("compact", "archive/probe", "lost-history")),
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
        loot.forge(old, loot.contents(old)) == old,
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

    # The thief tries the ticket that it had, and makes others: of any step nearby, and of a new generation.
    period, step = old.clock.epoch
    generation = number(loot.contents(old)[8:]) % (1 << 52)
    forged = [
        victim.packet(
            [], [b"forged"], loot.forge(old, contents), Epoch(period + later, issued + ahead)
        ).datagram
        for issued in {0, step, step + 1, step + 16}
        for chosen in (generation, (generation >> 32) + 1 << 32)
        for contents in [session.to_bytes(8, "big") + (issued % 4096 << 52 | chosen).to_bytes(8, "big")]
        for later in (0, 1)
        for ahead in range(16)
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
        self._seeds = {int(hour): bytes.fromhex(seed) for hour, seed in seeds["hours"].items()}

    def secrets(self):
        return [self._group_secret, self._handshake_seed, *self._seeds.values()]

    def contents(self, grant):
        """The session, step and generation in a ticket. In so young a group, the seed number is the hour."""
        return self._ticket_cipher(grant.seed_number).decryptor().update(grant.ticket)

    def forge(self, like, contents):
        ticket = self._ticket_cipher(like.seed_number).encryptor().update(contents)
        secret = blake3(ticket, key=self._derive(b"session", like.seed_number)).digest()
        return replace(like, ticket=ticket, secret=secret)

    def _ticket_cipher(self, hour):
        return Cipher(algorithms.AES(self._derive(b"ticket", hour)), modes.ECB())

    def _derive(self, label, hour):
        return blake3(
            self._seeds[hour] + label + b"\0" + hour.to_bytes(4, "big"), key=self._group_secret
        ).digest()


def flip(datagram, bit):
    altered = bytearray(datagram)
    altered[bit // 8] ^= 1 << bit % 8
    return bytes(altered)
