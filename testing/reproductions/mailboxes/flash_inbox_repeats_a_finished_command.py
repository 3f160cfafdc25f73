"""A tracker with the C library finishes a command, and is switched off before it sends the result. One bit of the
inbox's newest record then goes wrong. The command must never be handed over again. --control leaves the flash sound.
With --fails it says that the command failed, which its sender must be told."""

import ctypes as C
import sys
import time

from group import Group, need, verdict
from tracker import ERASE, MOVE, SIZE, U64, L, P, Platform, Tracker

SECTOR = 4096
finish = L.wrenfield_fail_command if "--fails" in sys.argv else L.wrenfield_finish_command
finish.argtypes = [P, C.c_char_p, SIZE]
L.wrenfield_next_command.restype = L.wrenfield_inbox_is_idle.restype = C.c_bool
flash, erased = bytearray(b"\xff" * 3 * SECTOR), []


@MOVE
def read(_, at, to, length):
    C.memmove(to, bytes(flash[at : at + length]), length)


@MOVE
def write(_, at, data, length):
    for offset, byte in enumerate(C.string_at(data, length)):
        flash[at + offset] &= byte


@ERASE
def erase(_, at):
    erased.append(at)
    flash[at : at + SECTOR] = b"\xff" * SECTOR


def boots_and_gets_a_command():
    """Runs until the inbox is idle."""
    van.inbox, buffer, deadline = (U64 * 1024)(), C.create_string_buffer(1200), time.monotonic() + 120
    need(van.boot() == 0, "it does not boot")
    need(L.wrenfield_init_inbox(van.vehicle, van.inbox, C.byref(platform)) == 0, "its inbox does not open")
    L.wrenfield_check_for_commands(van.vehicle)
    while True:
        need(time.monotonic() < deadline, "the inbox is never idle")
        try:
            while length := L.wrenfield_poll_transmit(van.vehicle, van.now(), buffer):
                van.link.send(buffer.raw[:length])
            datagram = van.link.recv(2000)
            L.wrenfield_receive(van.vehicle, van.now(), datagram, len(datagram))
        except OSError:
            pass
        if L.wrenfield_inbox_is_idle(van.vehicle):
            return L.wrenfield_next_command(van.vehicle, (U64 * 32)())


group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
group.must("command", "send", "van", "--payload", "unlock")
van = Tracker(f"{group.dir}/vehicles/van/credentials.json", group.addresses(1)[0])
platform = Platform(None, van.platform.random, read, write, erase, SECTOR, 3, 8)
need(boots_and_gets_a_command(), "no command came")
need(finish(van.vehicle, b"done", 4) == 0, "it cannot finish")

if "--control" not in sys.argv:
    flash[erased[-1] + 2000] ^= 1
is_repeated = boots_and_gets_a_command()
is_failure_lost = "--fails" in sys.argv and "failed: done" not in group.must("command", "status", "van")
verdict(is_repeated or is_failure_lost, f"handed over again: {is_repeated}; failure lost: {is_failure_lost}")
