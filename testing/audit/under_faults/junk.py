"""`--also junk`: noise, and vehicles' packets that have been altered. Each of those has an address of its own, so that its replies are known."""

import contextlib
import itertools
import random
import socket
from collections import deque
from collections.abc import Callable

import wan

NOISE_A_ROUND, LISTENERS, FIRST_SOURCE = 40, 200, 1000


class Junk:
    def __init__(self, record: Callable[..., None], seed: int) -> None:
        self.record, self.dice, self.sources = record, random.Random(f"{seed} junk"), itertools.count()
        self.listeners: deque[tuple[socket.socket, str, int]] = deque()
        self.noise = socket.socket(type=socket.SOCK_DGRAM)
        self.noise.setblocking(False)

    def alter(self, packet: bytes) -> tuple[str, bytes]:
        dice, flipped = self.dice, bytearray(packet)
        flipped[dice.randrange(len(packet))] ^= 1 << dice.randrange(8)
        changes = {
            "a wrong bit": bytes(flipped),
            "cut short": packet[: dice.randrange(len(packet))],
            "made longer": packet + dice.randbytes(dice.choice([1, 16, 1200, 4000])),
            "noise": dice.randbytes(dice.choice([0, 1, 41, 42, 54, 200, 1200, 1201, 1472])),
        }
        return dice.choice(list(changes.items()))

    def send(self, packet: bytes, host: str) -> None:
        """The altered packet goes ahead of the true one, and amid noise."""
        how, datagram = self.alter(packet)
        udp, to = socket.socket(type=socket.SOCK_DGRAM), (host, 27100)
        udp.setblocking(False)
        udp.bind((wan.source(FIRST_SOURCE + next(self.sources) % 60_000), 0))
        self.listeners.append((udp, how, len(datagram)))
        with contextlib.suppress(OSError):
            udp.sendto(datagram, to)
            for _ in range(NOISE_A_ROUND):
                self.noise.sendto(self.dice.randbytes(self.dice.randrange(1500)), to)
        if len(self.listeners) > LISTENERS:
            self.hear(*self.listeners.popleft())

    def hear(self, udp: socket.socket, how: str, length: int) -> None:
        replies = []
        with udp, contextlib.suppress(OSError):
            while True:
                replies.append(udp.recv(2048).hex())
        self.record("junk", how=how, length=length, replies=replies)
