"""A tracker finishes a command, and reboots before the result is sent. For that one boot its inbox's chip misreads.
It then boots on a sound chip, and must not hand the command over again.

Every read has address line 11 high. With `page`, the top bit of each page's first byte reads as 1 instead.
With `control`, nothing is misread."""

import ctypes as C
import os
import sys
import time

from group import Group, need, verdict
from tracker import ERASE, MOVE, RANDOM, SIZE, U64, L, P, Platform, Tracker


class Command(C.Structure):
    _fields_ = [("id", C.c_uint8 * 16), ("times", U64 * 2), ("payload", P), ("length", SIZE), ("rest", P * 4)]


def read(_, at, to, length):
    start = at | 2048 * (spell == "line")
    found = chip[start : start + length]
    if spell == "page":
        found = (it | 128 * (place % 256 == 0) for place, it in enumerate(found, at))
    C.memmove(to, bytes(found), length)


def write(_, at, data, length):
    for place, byte in enumerate(C.string_at(data, length), at):
        chip[place] &= byte


def erase(_, at):
    chip[at : at + 4096] = b"\xff" * 4096


def command_after_a_boot(seconds):
    need(van.boot() == 0 and L.wrenfield_init_inbox(van.vehicle, inbox, C.byref(platform)) == 0, "a boot")
    L.wrenfield_check_for_commands(van.vehicle)
    end, buffer, command = time.monotonic() + seconds, C.create_string_buffer(1200), Command()
    while time.monotonic() < end:
        if L.wrenfield_next_command(van.vehicle, C.byref(command)):
            return C.string_at(command.payload, command.length)
        try:
            while length := L.wrenfield_poll_transmit(van.vehicle, van.now(), buffer):
                van.link.send(buffer.raw[:length])
            datagram = van.link.recv(2000)
            L.wrenfield_receive(van.vehicle, van.now(), datagram, len(datagram))
        except OSError:
            pass
    return None


L.wrenfield_next_command.restype = C.c_bool
chip, inbox, spell = bytearray(b"\xff" * 4 * 4096), (U64 * 1024)(), None
random = RANDOM(lambda _, to, length: C.memmove(to, os.urandom(length), length) and None)
platform = Platform(None, random, MOVE(read), MOVE(write), ERASE(erase), 4096, 4, 8, None, None)
group = Group([1] * 5).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
group.must("command", "send", "van", "--payload", "unlock")
van = Tracker(f"{group.dir}/vehicles/van/credentials.json", group.addresses(1)[0])
need(command_after_a_boot(30) == b"unlock", "the command")
need(L.wrenfield_finish_command(van.vehicle, b"ok", SIZE(2)) == 0, "its result")
spell = (sys.argv[1:] or ["line"])[0]
during = command_after_a_boot(3)
spell = None
again = command_after_a_boot(5) or during
verdict(again, f"handed over again: {again}")
