"""Vehicles that report without a break, and an attacker on their path who sprays and replays."""

import contextlib
import dataclasses
import json
import os
import random
import selectors
import socket
import time
import zlib
from collections import deque
from time import time as now

import wan
import wire
from handshake import Credentials
from inbox import WAITING
from inboxes import RecordedInbox
from junk import Junk
from vehicle import Vehicle
from world import Record, World, payload

NONCE_BYTES = 12
ADDRESSES = PORTS = 4


def fleet(root, seed, name="fleet", drives=lambda van: True, copies=False):
    wan.go_outside()
    world, record, dice, selector, vans = (
        World(root),
        Record(f"{root}/record", name),
        random.Random(seed),
        selectors.DefaultSelector(),
        [],
    )

    junk = Junk(record, seed) if world.get()["has_junk"] and name == "fleet" else None

    class Stubborn(Vehicle):
        """It may ignore news of a rekey until it is refused, and it goes on trying when it is revoked."""

        deaf = False

        def _on_ack(self, ack, at):
            super()._on_ack(
                dataclasses.replace(ack, clock=None)
                if self.deaf and ack.outcome != wire.Outcome.STALE
                else ack,
                at,
            )

        def _on_revoked(self, at):
            self._handshake, self._quiet_until = None, at + 0.5
            self._hellos.hold(at, 1)
            if dice.random() < 0.2:
                self._drop_ticket()

    class Van:
        def __init__(self, about):
            self.v, self.made, self.sent, self.key, self.swap_at, self.due, self.host = (
                about["v"],
                0,
                0,
                about["key"],
                None,
                0,
                None,
            )
            self.gives_ages = self.v % 4 != 3
            self.inbox = RecordedInbox(self.v, record, random.Random(f"{seed} inbox {self.v}"))
            self.take(about, (), None)
            self.recent, self.replayed, self.captured, self.epochs = deque(maxlen=70), deque(maxlen=8), [], {}
            self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(PORTS if copies else 1)]
            for udp in self.sockets:
                udp.bind((wan.source(self.v) if wan.is_laid_out() else "", 0))
                udp.setblocking(False)
                selector.register(udp, selectors.EVENT_READ, self)

        def take(self, about, held, position):
            self.logic, self.key, self.swap_at = (
                Stubborn(Credentials.from_json(about["credentials"]), held, position, inbox=self.inbox),
                about["key"],
                None,
            )
            self.logic.deaf = self.v % 3 == 0
            if copies:
                self.logic.set_addresses(ADDRESSES)

        def send(self, datagram, hosts):
            udp = self.sockets[self.logic.way.port % PORTS if copies else 0]
            for host in hosts:
                try:
                    udp.sendto(datagram, (host, 27100))
                except OSError:
                    pass

        def step(self, about, hosts, crowded, loaded):
            date, at, logic = now(), time.monotonic(), self.logic
            if about["key"] != self.key:  # the old tracker goes on trying for a while
                self.swap_at = self.swap_at or at + 3
                if at > self.swap_at:
                    self.take(about, logic.held, logic.position)
                    logic = self.logic
            if loaded and at > self.due and len(logic.held) < 150:
                parks = self.v % 4 == 1 and dice.random() < 0.03
                self.due = at + (dice.uniform(15, 90) if parks else dice.expovariate(2 + self.v % 5 * 3))
                for _ in range(40 if dice.random() < 0.005 else 1):
                    logic.push(payload(self.v, self.made), now=at if self.gives_ages else None)
                    record("pushed", t0=date, at=at, v=self.v, n=self.made)
                    self.made += 1
            unanswered = logic._in_flight or logic._handshake
            if datagram := logic.poll(at):
                if self.host not in hosts or self.v % 7 == 0 or unanswered and dice.random() < 0.6:
                    self.host = dice.choice(hosts)
                if crowded and self.v % 10:
                    self.host = crowded[self.v % len(crowded)]
                if is_packet := wire.kind_of(datagram) == wire.Kind.PACKET:
                    self.note_packet(at)
                if junk and is_packet and dice.random() < 0.2:
                    junk.send(datagram, self.host)
                early = self.copy(at, hosts) if copies and is_packet and dice.random() < 0.3 else []
                self.send(datagram, dice.sample(hosts, len(hosts)) if dice.random() < 0.04 else [self.host])
                for udp, copy, host in early:
                    with contextlib.suppress(OSError):
                        udp.sendto(copy, (host, 27100))
            if crowded and self.recent and dice.random() < 0.04:  # So that refusals have no lull.
                self.send(self.recent[-1][1].datagram, crowded)
            if self.captured and dice.random() < 0.002:
                self.replayed.append(dice.choice(self.captured[-dice.choice([3, 10**6]) :]))
                self.send(self.replayed[-1][1].datagram, hosts)

        def note_packet(self, at):
            logic = self.logic
            packet, grant = logic._in_flight, logic.ticket.grant
            if (upto := self.made - len(logic.held) + logic._held_and_sent) > self.sent and packet.end:
                self.sent = upto
                record("sent", v=self.v, n=upto)
            known = self.epochs.setdefault((grant.ticket, packet.epoch), now())
            facts = {"sent": now(), "key": self.key, "epoch_known": known}
            if self.gives_ages and grant.features & wire.AGES:
                facts["aged_at"] = at
            self.recent.append((grant, packet, facts))
            if dice.random() < 0.05:
                self.captured.append(self.recent[-1])

        def copy(self, at, hosts):
            """Three early copies at once, as of an urgent report, and on no budget. Each is a packet of its own."""
            logic, early = self.logic, []
            others = dice.sample([it for it in hosts if it != self.host], min(len(hosts), ADDRESSES) - 1)
            for host in others if not logic.ticket.is_spent(at, logic.position) else []:
                datagram = logic._next_packet(at)
                self.note_packet(at)
                early.append((self.sockets[logic.way.port % PORTS], datagram, host))
            logic._steering._debt = 0
            record("copies", v=self.v, hosts=others)
            return early

        def receive(self, datagram, source):
            at, logic, kind = time.monotonic(), self.logic, wire.kind_of(datagram)
            if kind in (wire.Kind.SHORT_ACK, wire.Kind.LONG_ACK):
                nonce, opened = datagram[1 if kind == wire.Kind.SHORT_ACK else 3 :][:NONCE_BYTES], {}
                for grant, packet, facts in [*reversed(self.recent), *self.replayed]:
                    if ack := grant.open_ack(datagram, [packet], at):
                        assert ack.nonce == nonce, "what is recorded is not the nonce that the cipher took"
                        opened = dict(
                            facts,
                            outcome=ack.outcome.name,
                            saved=[ack.saved_now.start, ack.saved_now.stop],
                            longer=len(datagram) > len(packet.datagram),
                            retry_s=ack.retry_s or 0,
                            hint=any(extra.type == WAITING for extra in ack.extras),
                        )
                        break
                record(
                    "ack", v=self.v, sealer=source[0], nonce=nonce.hex(), crc=zlib.crc32(datagram), **opened
                )
            elif kind == wire.Kind.MAIL:
                opened = {}
                for grant, packet, facts in [*reversed(self.recent), *self.replayed]:
                    if body := grant.open_mail(datagram, packet):
                        opened = dict(facts, outcome="MAIL", longer=len(datagram) > len(packet.datagram))
                        self.inbox.overhear(body, facts)
                        break
                nonce = datagram[3:][:NONCE_BYTES]
                record(
                    "ack", v=self.v, sealer=source[0], nonce=nonce.hex(), crc=zlib.crc32(datagram), **opened
                )
            elif kind == wire.Kind.WELCOME:
                record("welcome", v=self.v, ephemeral=datagram[1:33].hex(), crc=zlib.crc32(datagram))
            before = logic.position, logic.mismatches
            if reply := logic.receive(datagram, at):
                self.send(reply, [self.host])
            if (logic.position, logic.mismatches) != before:
                record(
                    "renumbered" if logic.mismatches != before[1] else "saved",
                    v=self.v,
                    count=logic.position.next,
                    n=self.made - len(logic.held),
                    group_was_behind=logic.group_was_behind,
                )

    flaps, told, enrolled = 0, 0, 0
    while True:
        state = world.get()
        vans += [Van(about) for about in state["vans"][enrolled:] if drives(about["v"])]
        enrolled = len(state["vans"])
        if state["flaps"] != flaps:
            flaps, site = state["flaps"], dice.sample(state["hosts"], 2)
            for van in dice.sample(vans, len(vans) // 2):
                van.host = dice.choice(site)
        for van in vans:
            van.inbox.step(state)
            van.step(state["vans"][van.v], state["hosts"], state["crowded"], state["loaded"])
        for key, _ in selector.select(0.01):
            try:
                while True:
                    key.data.receive(*key.fileobj.recvfrom(2048))
            except OSError:
                pass
        if now() - told > 0.5:
            told = now()
            json.dump([van.v for van in vans if van.logic.held], open(f"{root}/{name}.new", "w"))
            os.rename(f"{root}/{name}.new", f"{root}/{name}.holding")
