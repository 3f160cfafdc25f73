"""Every disk goes back to a snapshot. One captured packet is replayed before and after, and every answer
to it is sealed under that packet's key. With no option there is no archive. With --store-hiccup there is
one, which refuses requests for the first 2 s after the servers are back, and then works: well within the 5
s that the guide allows it. Control: --store-works."""

import select
import socket
import subprocess as sp
import sys
import time

import s3
from group import verdict
from restore_rig import Fleet, wait_for


def address(server):
    return f"{group.net}.{server}", 27100


def capture(van):
    relay = socket.socket(type=socket.SOCK_DGRAM)
    relay.bind((f"{group.net}.200", 27100))
    sender = sp.Popen(
        group.command("send", van, "--to", f"{group.net}.200:27100"), stdin=sp.PIPE, stderr=sp.DEVNULL
    )
    sender.stdin.write(b"x" * 200 + b"\n"), sender.stdin.close()
    while sender.poll() is None:
        if select.select([relay], [], [], 0.1)[0]:
            data, source = relay.recvfrom(2000)
            if source != address(3):
                vehicle, packet = source, data
            relay.sendto(data, vehicle if source == address(3) else address(3))
    return packet


def replay(packet):
    """The long acks that come back, by their nonces."""
    attacker, acks = socket.socket(type=socket.SOCK_DGRAM), {}
    for server in [1, 2, 3, 4, 5] * 200:
        attacker.sendto(packet, address(server))
        while select.select([attacker], [], [], 0.0005)[0]:
            ack = attacker.recv(2000)
            acks.update({ack[3:15]: ack} if len(ack) >= 32 and ack[0] < 0x80 else {})
    return acks


def backups():
    return {key for key in list(s3.objects) if "/backups/0/" in key}


group, mode = Fleet([1] * 5).found(), "".join(sys.argv[1:])
if mode:
    group.must("archive", "set", s3.URL)
    wait_for("a backup", backups)
group.enroll("van"), group.enroll("stolen")
group.take_cold_copy(snapshot=True)
earlier = backups()
assert group.report("van", ["acknowledged"])
group.must("revoke", "stolen")
packet = capture("van")
before = replay(packet)
if mode:
    wait_for("a later backup", lambda: backups() - earlier)
    time.sleep(4)

group.lose_every_disk()
first_request = []
if mode == "--store-hiccup":
    s3.denies[0] = lambda *_: (
        (first_request or first_request.append(time.monotonic())) is None
        or time.monotonic() < first_request[0] + 2
    )
group.return_to_cold_copy()
time.sleep(10)
after = replay(packet)
status = group.show("after the return")
print(
    "the acknowledged reports:",
    group.query("van"),
    "; the revoked vehicle is accepted:",
    group.report("stolen", ["thief"], patience=4),
)
reused = [nonce for nonce in before.keys() & after.keys() if before[nonce] != after[nonce]]
for nonce in sorted(reused)[:1]:
    print(before[nonce].hex(), after[nonce].hex(), sep="\n")
verdict(
    reused,
    f"{len(reused)} nonces each sealed two different acks under one key, of {len(before)} and {len(after)}",
)
