"""A relay in front of a broker, which sees each request and may hold it up."""

import contextlib
import socket
import struct
import threading

PRODUCE, METADATA, FIND_COORDINATOR, INIT_PRODUCER, END_TRANSACTION = 0, 3, 10, 22, 26


def frame(link):
    return link.recv(struct.unpack(">i", link.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)


class Relay:
    """`watch(kind, request)` is called before each request is passed on."""

    def __init__(self, broker, watch):
        self.watch, self.listener = watch, socket.create_server(("127.0.0.1", 0))
        self.ours, self.theirs = self.listener.getsockname()[1], broker.port
        self.address = f"127.0.0.1:{self.ours}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.carry, args=[self.listener.accept()[0]], daemon=True).start()

    def carry(self, client):
        with (
            contextlib.suppress(OSError, struct.error),
            client,
            socket.create_connection(("127.0.0.1", self.theirs)) as far,
        ):
            while request := frame(client):
                kind = int.from_bytes(request[:2])
                self.watch(kind, request)
                far.sendall(len(request).to_bytes(4) + request)
                answer = frame(far)
                if kind in (METADATA, FIND_COORDINATOR):
                    answer = answer.replace(self.theirs.to_bytes(4), self.ours.to_bytes(4))
                client.sendall(len(answer).to_bytes(4) + answer)
