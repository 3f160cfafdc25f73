"""Sends each line of standard input as a report, and exits 0 once all are acknowledged."""

import argparse
import json
import select
import socket
import sys
import time

from handshake import Credentials
from vehicle import Vehicle

PATIENCE_S = 30
POLL_S = 0.05


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("credentials", type=argparse.FileType(), help="as `wrenfield enroll` wrote them")
    parser.add_argument("address", help="the group's HOST:PORT")
    arguments = parser.parse_args()

    vehicle = Vehicle(Credentials.from_json(json.load(arguments.credentials)))
    for line in sys.stdin.buffer.read().splitlines():
        vehicle.push(line)
    host, _, port = arguments.address.rpartition(":")
    family, kind, _, _, address = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, kind) as link:
        deliver(vehicle, link, address)


def deliver(vehicle, link, address):
    held, progressed = len(vehicle.held), time.monotonic()
    while vehicle.held:
        now = time.monotonic()
        if len(vehicle.held) < held:
            held, progressed = len(vehicle.held), now
        if vehicle.revoked:
            sys.exit(f"this vehicle is revoked; {held} reports are not acknowledged")
        if now - progressed > PATIENCE_S:
            sys.exit(f"{held} reports are not acknowledged after {PATIENCE_S} s; is the group running?")
        while datagram := vehicle.poll(now):
            link.sendto(datagram, address)
        if select.select([link], [], [], POLL_S)[0]:
            if reply := vehicle.receive(link.recv(2048), time.monotonic()):
                link.sendto(reply, address)


if __name__ == "__main__":
    main()
