"""A UDP socket that tries each address of a name in turn, and stays with one that answers."""

import contextlib
import itertools
import socket
import time

MAX_PATIENCE_S = 16


class Uplink:
    def __init__(self, host: str, port: str) -> None:
        routes = []
        for family, kind, _, _, address in socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM):
            with contextlib.suppress(OSError):  # This machine may lack the family.
                routes.append((socket.socket(family, kind), address))
        if not routes:
            raise OSError(f"this machine can reach no address of {host}")
        self._routes = itertools.cycle(routes)
        self._socket, self._address = next(self._routes)
        self._patience_s = 1
        self._move_at: float | None = None

    def fileno(self) -> int:
        return self._socket.fileno()

    def send(self, datagram: bytes) -> None:
        now = time.monotonic()
        if self._move_at is not None and now >= self._move_at:
            self._socket, self._address = next(self._routes)
            self._patience_s, self._move_at = min(2 * self._patience_s, MAX_PATIENCE_S), None
        if self._move_at is None:
            self._move_at = now + self._patience_s
        # No route is what being out of coverage looks like. It is a loss, and is retried as one.
        with contextlib.suppress(OSError):
            self._socket.sendto(datagram, self._address)

    def receive(self) -> bytes:
        self._move_at = None
        return self._socket.recv(2048)
