"""The group's addresses, and the UDP sockets that a vehicle's datagrams leave from."""

import contextlib
import selectors
import socket
from ipaddress import ip_address
from typing import Any

from addresses import AddressBook
from steering import SOCKETS, Way


class Uplink:
    def __init__(self, names: list[str]) -> None:
        """Each is HOST:PORT, and gives all the addresses that it has. The first of all is home."""
        self.addresses: list[tuple[int, tuple[Any, ...]]] = []
        for host, _, port in (name.rpartition(":") for name in names):
            found = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_DGRAM)
            self.addresses += [(family, address) for family, _, _, _, address in found]
        self._told = list(self.addresses)
        self._selector = selectors.DefaultSelector()
        self._sockets: dict[tuple[int, int], tuple[socket.socket, int]] = {}

    def follow(self, book: AddressBook) -> bool:
        """Puts the book's addresses after those that it was told, and says whether that is a change."""
        (family, (host, port, *more)), before = self._told[0], self.addresses
        further = [(family, (str(ip), its, *more)) for ip, its in book.beside((ip_address(host), int(port)))]
        self.addresses = self._told + [it for it in further if it not in self._told]
        return self.addresses != before

    def fileno(self) -> int:
        return self._selector.fileno()

    def send(self, datagram: bytes, way: Way) -> None:
        family, address = self.addresses[way.address]
        place = (family, way.port % SOCKETS)
        # No route is what being out of coverage looks like. It is a loss, and is retried as one.
        with contextlib.suppress(OSError):
            old, port = self._sockets.get(place, (None, None))
            if port != way.port:
                self._sockets[place] = (socket.socket(family, socket.SOCK_DGRAM), way.port)
                self._selector.register(self._sockets[place][0], selectors.EVENT_READ, place)
                if old:
                    self._selector.unregister(old)
                    old.close()
            self._sockets[place][0].sendto(datagram, address)

    def receive(self) -> tuple[bytes, Way | None]:
        """Waits for a datagram, and says which way it came, if it is from one of the group's addresses."""
        udp, port = self._sockets[self._selector.select()[0][0].data]
        datagram, sender = udp.recvfrom(2048)
        listed = (Way(nth, port) for nth, (_, address) in enumerate(self.addresses) if address == sender)
        return datagram, next(listed, None)
