"""Prints each command that waits, and exits 0 once the group has saved that all are done."""

import argparse
import json
import select
import sys
import time

from handshake import Credentials
from inbox import Inbox
from uplink import Uplink
from vehicle import Vehicle

PATIENCE_S = 30
POLL_S = 0.05


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("credentials", type=argparse.FileType(), help="as `wrenfield enroll` wrote them")
    parser.add_argument("address", help="the group's HOST:PORT")
    arguments = parser.parse_args()

    inbox = Inbox(is_waiting=True)
    vehicle = Vehicle(Credentials.from_json(json.load(arguments.credentials)), inbox=inbox)
    host, _, port = arguments.address.rpartition(":")
    link, progressed = Uplink(host.strip("[]"), port), time.monotonic()
    while inbox.request():
        now = time.monotonic()
        if vehicle.revoked or now - progressed > PATIENCE_S:
            sys.exit("this vehicle is revoked" if vehicle.revoked else "no answer; is the group running?")
        while datagram := vehicle.poll(now):
            link.send(datagram)
        is_ready = select.select([link], [], [], POLL_S)[0]
        if is_ready and (reply := vehicle.receive(link.receive(), time.monotonic())):
            link.send(reply)
        if command := inbox.command:
            print(f"{command.sender}: {command.payload.decode(errors='replace')}", flush=True)
            inbox.finish(b"printed")
            progressed = now


if __name__ == "__main__":
    main()
