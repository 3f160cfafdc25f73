"""Runs one vehicle of examples/python against a group's first server."""

import socket
import time


def drive(group, vehicle, is_over):
    link, ends = socket.socket(type=socket.SOCK_DGRAM), time.monotonic() + 60
    link.connect((f"{group.net}.1", 27100))
    link.settimeout(0.1)
    while not is_over():
        assert time.monotonic() < ends, "the vehicle got no answer"
        while datagram := vehicle.poll(time.monotonic()):
            link.send(datagram)
        try:
            if reply := vehicle.receive(link.recv(2048), time.monotonic()):
                link.send(reply)
        except TimeoutError:
            pass
