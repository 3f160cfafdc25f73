"""Server 3 is resumed from a snapshot of its memory, and a captured packet is replayed to it before and
after. The snapshot is a fork of its loop, which waits until the original has been killed. That copy has
lost its connections, as a resumed machine would have. It has no other thread, but needs none to seal."""

import atexit
import os
import select
import signal
import socket
import subprocess as sp
import time
from pathlib import Path

from group import Group, verdict
from restore_rig import wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>
typedef int Receive(int, struct mmsghdr *, unsigned, int, struct timespec *);
int recvmmsg(int fd, struct mmsghdr *messages, unsigned count, int flags, struct timespec *timeout) {
    Receive *receive = dlsym(RTLD_NEXT, "recvmmsg");
    pid_t original = getpid();
    if (!rmdir(getenv("ARMED")) && !fork()) {
        char pid[16];
        sprintf(pid, "%d", getpid());
        if (symlink(pid, getenv("SNAPSHOT"))) _exit(1);
        while (getppid() == original) usleep(20000);
        struct sockaddr_storage peer;
        for (socklen_t it = 3, length = sizeof peer; it < 1024; it++, length = sizeof peer)
            if (!getpeername(it, (void *)&peer, &length) && peer.ss_family == AF_INET)
                shutdown(it, SHUT_RDWR);
    }
    return receive(fd, messages, count, flags, timeout);
}
"""


def capture():
    """A packet of the van's whose report has been saved."""
    relay = socket.socket(type=socket.SOCK_DGRAM)
    relay.bind((f"{group.net}.200", 27100))
    command = group.command("send", "van", "--to", f"{group.net}.200:27100")
    sender = sp.Popen(command, stdin=sp.PIPE, stderr=sp.DEVNULL)
    sender.stdin.write(b"x" * 200 + b"\n"), sender.stdin.close()
    while sender.poll() is None:
        if select.select([relay], [], [], 0.1)[0]:
            data, source = relay.recvfrom(2000)
            if source != server:
                vehicle, packet = source, data
            relay.sendto(data, vehicle if source == server else server)
    return packet


def replay(packet):
    """The nonces of 500 long acks."""
    attacker, nonces = socket.socket(type=socket.SOCK_DGRAM), set()
    give_up_at = time.monotonic() + 120
    while len(nonces) < 500:
        assert time.monotonic() < give_up_at, "set-up failed: server 3 does not answer"
        attacker.sendto(packet, server)
        while select.select([attacker], [], [], 0.002)[0]:
            ack = attacker.recv(2000)
            nonces.update([ack[3:15]] if len(ack) >= 32 and ack[0] < 0x80 else [])
    return nonces


group = Group([1] * 5).found()
server = f"{group.net}.3", 27100
armed, snapshot, shim = (Path(group.root, name) for name in ("armed", "snapshot", "shim.so"))
sp.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
group.kill(3)
os.environ.update(LD_PRELOAD=str(shim), ARMED=str(armed), SNAPSHOT=str(snapshot))
group.start(3)
del os.environ["LD_PRELOAD"]
group.await_health()
group.must("enroll", "van", "--home", "s1")
packet = capture()

armed.mkdir()
socket.socket(type=socket.SOCK_DGRAM).sendto(packet, server)
wait_for("the snapshot", snapshot.is_symlink)
atexit.register(os.kill, int(os.readlink(snapshot)), signal.SIGKILL)
before = replay(packet)
group.kill(3)
after = replay(packet)

counts = {nonce[:9] for nonce in before} & {nonce[:9] for nonce in after}
assert counts, "set-up failed: the resumed process did not count through the same nonces"
verdict(before & after, f"{len(before & after)} nonces recur, of {len(counts)} counts that both lives used")
