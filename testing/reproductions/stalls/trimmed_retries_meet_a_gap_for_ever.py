"""A vehicle retries more often than verdicts come, with one more report each time. Its first packet saves nothing. Each retry
is then forwarded without what the one before it has, although that one had left those reports out too. All meet a gap, until
the packet is full. Here the first packet saves nothing because it is ahead of its turn, which stands for a batch that is lost."""

import contextlib
import json
import socket
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "examples/python"))

from handshake import Credentials
from vehicle import Vehicle
from wire import Outcome, Packet, Position

from group import verdict
from rig import Rig, behind_proxies

REPORTS = [bytes([nth]) for nth in range(200)]


def send(first: int, end: int, via: int) -> None:
    number, start = ticket.packets_sent + len(sent), Position().after(*REPORTS[:first])
    sent.append(
        ticket.grant.seal_packet(number, ticket.epoch(time.monotonic()), start, REPORTS[first:end], True)
    )
    link.sendto(sent[-1].datagram, (f"{group.net}.{via}", 27100))


def arrivals() -> list[bytes]:
    datagrams = []
    with contextlib.suppress(BlockingIOError):
        while True:
            datagrams.append(link.recv(2048))
    return datagrams


group = behind_proxies(Rig([1] * 5)).found()
group.must("enroll", "van")
van = Vehicle(
    Credentials.from_json(json.loads(Path(f"{group.dir}/vehicles/van/credentials.json").read_text()))
)
link = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
for _ in range(600):
    if datagram := van.poll(time.monotonic()):
        link.sendto(datagram, (f"{group.net}.1", 27100))
    time.sleep(0.1)
    for datagram in arrivals():
        van.receive(datagram, time.monotonic())
    if van.position:
        break
else:
    sys.exit("set-up failed: the van has no session")

ticket = van.ticket
sent: list[Packet] = []
group.delay = lambda a, b: 0.1
acks = []
for end in range(2, len(REPORTS)):
    send(1, end, via=1)
    time.sleep(0.1)
    acks += [ticket.grant.open_ack(datagram, sent, time.monotonic()) for datagram in arrivals()]
    saved = {ack.answers.first for ack in acks if ack and ack.outcome == Outcome.SAVED}
    if 1 in saved:
        verdict(False, f"the reports were saved after {end - 2} retries")
    if any(acks) and not saved:
        send(0, 1, via=2)
if not saved:
    sys.exit("set-up failed: the gap was never filled")
verdict(True, f"the gap was filled, but none of {end - 2} retries was saved")
