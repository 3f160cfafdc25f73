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
    parser.add_argument("address", nargs="+", help="the group's HOST:PORT, and any further ones")
    parser.add_argument("--fail", action="store_true", help="say that each has failed")
    arguments = parser.parse_args()

    inbox = Inbox(is_waiting=True)
    link, progressed = Uplink(arguments.address), time.monotonic()
    credentials = Credentials.from_json(json.load(arguments.credentials))
    vehicle = Vehicle(credentials, inbox=inbox, addresses=len(link.addresses))
    while inbox.request():
        now = time.monotonic()
        if vehicle.revoked or now - progressed > PATIENCE_S:
            sys.exit("this vehicle is revoked" if vehicle.revoked else "no answer; is the group running?")
        while datagram := vehicle.poll(now):
            link.send(datagram, vehicle.way)
        if select.select([link], [], [], POLL_S)[0]:
            datagram, way = link.receive()
            if reply := vehicle.receive(datagram, time.monotonic(), way):
                link.send(reply, vehicle.way)
        if command := inbox.command:
            print(f"{command.sender}: {command.payload.decode(errors='replace')}", flush=True)
            inbox.finish(b"printed", failed=arguments.fail)
            progressed = now


if __name__ == "__main__":
    main()
