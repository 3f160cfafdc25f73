"""Sends each line of standard input as a report, and exits 0 once all are acknowledged."""

import argparse
import json
import os
import select
import sys
import time
from pathlib import Path

from addresses import AddressBook
from handshake import Credentials
from uplink import Uplink
from vehicle import Vehicle

PATIENCE_S = 30
POLL_S = 0.05
GROUP_IS_BEHIND = "the group has lost reports that it had acknowledged"
VEHICLE_IS_BEHIND = "is another device using these credentials?"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("credentials", type=argparse.FileType(), help="as `wrenfield enroll` wrote them")
    parser.add_argument("address", nargs="+", help="the group's HOST:PORT, and any further ones")
    parser.add_argument("--declare", type=int, help="16 bits that say what this vehicle supports")
    parser.add_argument("--hold", type=float, default=0, help="seconds that a line may wait for others")
    parser.add_argument("--urgent", type=str.encode, help="lines that start with this go first")
    arguments = parser.parse_args()

    credentials = Credentials.from_json(json.load(arguments.credentials))
    link, book = Uplink(arguments.address), AddressBook()
    if (enrolled := Path(arguments.credentials.name).with_name("addresses.bin")).exists():
        book.offer(enrolled.read_bytes(), credentials.handshake_key)
    vehicle = Vehicle(
        credentials,
        declaration=arguments.declare,
        hold_s=arguments.hold,
        addresses=len(link.addresses),
        book=book,
    )
    deliver(vehicle, link, arguments.urgent)


def deliver(vehicle, link, urgent_prefix=None):
    sources, unfinished_line = [link, sys.stdin], b""
    position, progressed = vehicle.position, time.monotonic()
    mismatches = vehicle.mismatches
    while vehicle.held or vehicle.urgent or sys.stdin in sources:
        now, held = time.monotonic(), len(vehicle.held) + len(vehicle.urgent)
        if not vehicle.due() or vehicle.position != position:
            position, progressed = vehicle.position, now
        if vehicle.revoked:
            sys.exit(f"this vehicle is revoked; {held} reports are not acknowledged")
        if now - progressed > PATIENCE_S:
            why = "the path drops the oldest" if vehicle.oldest_is_too_long() else "is the group running?"
            sys.exit(f"{held} reports are not acknowledged after {PATIENCE_S} s; {why}")
        if vehicle.book and link.follow(vehicle.book):
            vehicle.set_addresses(len(link.addresses))
        while datagram := vehicle.poll(now):
            link.send(datagram, vehicle.way)
        ready = select.select(sources, [], [], POLL_S)[0]
        if link in ready:
            datagram, way = link.receive()
            if reply := vehicle.receive(datagram, time.monotonic(), way):
                link.send(reply, vehicle.way)
        if vehicle.mismatches != mismatches:
            mismatches = vehicle.mismatches
            why = GROUP_IS_BEHIND if vehicle.group_was_behind else VEHICLE_IS_BEHIND
            print(f"the session was renumbered: {why}", file=sys.stderr)
        if sys.stdin in ready:
            if not (chunk := os.read(sys.stdin.fileno(), 65536)):
                sources.remove(sys.stdin)
            *lines, unfinished_line = (unfinished_line + (chunk or b"\n")).split(b"\n")
            for line in filter(None, lines):
                vehicle.push(line, bool(urgent_prefix) and line.startswith(urgent_prefix), time.monotonic())
            if not chunk:
                vehicle.send_now()


if __name__ == "__main__":
    main()
