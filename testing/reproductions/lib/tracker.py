"""The real C library through ctypes, on NOR flash in memory whose power can be cut. It builds firmware/ of
the current directory."""

import ctypes as C
import os
import socket
import subprocess as sp
import tempfile
import time

CREDENTIALS = os.path.abspath("firmware/credentials.py")
# All cases share one build.
TARGET = os.path.abspath("target/tracker")

with tempfile.TemporaryDirectory() as build:
    sp.run(
        ["cargo", "build", "--quiet", "--release", "--locked", "--target-dir", TARGET],
        cwd="firmware",
        check=True,
    )
    sp.run(
        [
            "gcc",
            "-shared",
            "-fPIC",
            "-xc",
            "-",
            "-xnone",
            "-Wl,--whole-archive",
            f"{TARGET}/release/libwrenfield.a",
            "-Wl,--no-whole-archive",
            "-Wl,--gc-sections",
            "-o",
            f"{build}/lib.so",
        ],
        text=True,
        check=True,
        input="#include <stdlib.h>\nvoid wrenfield_panic(void) { abort(); }\nvoid rust_eh_personality(void) {}\n",
    )
    L = C.CDLL(f"{build}/lib.so")

P, U32, U64, SIZE = C.c_void_p, C.c_uint32, C.c_uint64, C.c_size_t
RANDOM, MOVE, ERASE = (
    C.CFUNCTYPE(None, P, P, SIZE),
    C.CFUNCTYPE(None, P, U32, P, SIZE),
    C.CFUNCTYPE(None, P, U32),
)
L.wrenfield_push.argtypes, L.wrenfield_receive.argtypes = [P, C.c_char_p, SIZE], [P, U64, C.c_char_p, SIZE]
L.wrenfield_poll_transmit.argtypes, L.wrenfield_poll_transmit.restype = [P, U64, P], SIZE
L.wrenfield_pending.restype, L.wrenfield_next_deadline.restype = SIZE, U64


class Platform(C.Structure):
    _fields_ = [
        ("context", P),
        ("random", RANDOM),
        ("read", MOVE),
        ("write", MOVE),
        ("erase", ERASE),
        ("sector_bytes", U32),
        ("sectors", U32),
        ("write_bytes", U32),
        ("agree", P),
        ("on_extra", P),
    ]


class Tracker:
    """The geometry is that of the Cortex-M4 example."""

    def __init__(self, credentials_file, address, sectors=16, size=4096):
        self.credentials = sp.run(
            ["python3", CREDENTIALS],
            stdin=open(credentials_file),
            capture_output=True,
            check=True,
        ).stdout
        self.flash, self.cut_at_next_erase, self.skew_ms, self.statuses = (
            bytearray(b"\xff" * sectors * size),
            False,
            0,
            set(),
        )

        def write(_, at, data, length):
            for offset, byte in enumerate(C.string_at(data, length) if self.has_power else b""):
                self.flash[at + offset] &= byte

        def erase(_, at):
            if self.has_power:
                self.flash[at : at + size] = b"\xff" * size
                self.has_power, self.cut_at_next_erase = not self.cut_at_next_erase, False

        self.platform = Platform(
            None,
            RANDOM(lambda _, to, length: C.memmove(to, os.urandom(length), length) and None),
            MOVE(
                lambda _, at, to, length: C.memmove(to, bytes(self.flash[at : at + length]), length) and None
            ),
            MOVE(write),
            ERASE(erase),
            size,
            sectors,
            8,
            None,
            None,
        )
        host, port = address.split(":")
        self.link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.link.connect((host, int(port)))
        self.link.settimeout(0.05)
        self.boot()

    def boot(self):
        self.has_power, self.vehicle = True, (U64 * 1024)()
        return L.wrenfield_init(self.vehicle, self.credentials, C.byref(self.platform))

    def now(self):
        return int(time.monotonic() * 1000) + self.skew_ms

    def push(self, report):
        return L.wrenfield_push(self.vehicle, report, len(report))

    def pending(self):
        return L.wrenfield_pending(self.vehicle)

    def drain(self, seconds=20):
        """Runs until all is acknowledged, or the power is cut."""
        end, buffer = time.monotonic() + seconds, C.create_string_buffer(1200)
        while self.pending() and self.has_power and time.monotonic() < end:
            try:
                while length := L.wrenfield_poll_transmit(self.vehicle, self.now(), buffer):
                    self.link.send(buffer.raw[:length])
                datagram = self.link.recv(2000)
                self.statuses.add(L.wrenfield_receive(self.vehicle, self.now(), datagram, len(datagram)))
            except OSError:
                pass
        return self.has_power and not self.pending()
