"""Boots the tracker in QEMU, plays its modem, and has a real group save its reports.

They must survive a flap, a dead address, a rekey and a reset, and so must a command.

Usage: road_test.py WRENFIELD HOST:PORT IMAGE.ELF NAME CREDENTIALS.BIN [KEY.PEM]
The group must be running, and have enrolled NAME and issued a sender.
Given a private key, it also plays a secure element that holds it.
"""

import atexit
import json
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

wrenfield, address, image, vehicle, credentials, *element_key = sys.argv[1:]
TIMEOUT_S = 120
HOST, PORT = address.rsplit(":", 1)
HOME = socket.inet_pton(socket.AF_INET6, f"::ffff:{HOST}") + int(PORT).to_bytes(2, "big")
RAM_BYTES = 24 * 1024
AGREE = b"agree"
BASE_POINT = b"\x09".ljust(32, b"\0")
X25519_DER_PREFIX = bytes.fromhex("302a300506032b656e032100")


def command(*arguments):
    return subprocess.run([wrenfield, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


class Tracker:
    def __init__(self):
        self.reports, self.handshakes, self.peak_ram, self.hears = [], 0, 0, True
        ports = {name: socket.socketpair() for name in ("console", "modem", "element", "monitor")}
        qemu = ["qemu-system-arm", "-M", "mps2-an386", "-display", "none", "-semihosting", "-kernel", image]
        # It starts with no list of addresses, and so must fetch one.
        provisions = Path(f"{credentials}.provisions")
        provisions.write_bytes(Path(credentials).read_bytes() + HOME)
        qemu += ["-device", f"loader,file={provisions},addr=0x21000000,force-raw=on"]
        for name, (_, theirs) in ports.items():
            qemu += ["-chardev", f"socket,id={name},fd={theirs.fileno()}"]
        qemu += [
            "-serial",
            "chardev:console",
            "-serial",
            "chardev:modem",
            "-serial",
            "chardev:element",
            "-mon",
            "monitor",
        ]
        process = subprocess.Popen(qemu, pass_fds=[theirs.fileno() for _, theirs in ports.values()])
        atexit.register(process.kill)

        self.console, self.modem, self.element, self.monitor = (ours for ours, _ in ports.values())
        self.console.settimeout(TIMEOUT_S)
        self.lines = self.console.makefile()
        self.radio = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.radio.bind(("127.0.0.1", 0))
        self.agreements, self.bytes_sent, self.has_coverage = 0, 0, True
        self.is_home_dead = False
        self.unread_from, self.is_element_busy = None, threading.Event()
        for part in (self.uplink, self.downlink, self.secure_element):
            threading.Thread(target=part, daemon=True).start()

    def element_requests(self):
        """A reset may cut one short, so the next may begin at any byte."""
        last = bytes(len(AGREE) + 32)
        while byte := self.element.recv(1):
            last = last[1:] + byte
            if last.startswith(AGREE):
                yield last.removeprefix(AGREE)

    def secure_element(self):
        late = b""
        for peer in self.element_requests():
            self.element.sendall(late)
            late = b""
            self.agreements += 1
            # It misses the first hello, and the first welcome.
            if self.agreements in (2, 4):
                self.element.sendall(peer + b"\0")
                continue
            derive = [
                "openssl",
                "pkeyutl",
                "-derive",
                "-inkey",
                *element_key,
                "-peerform",
                "der",
                "-peerkey",
                "/dev/stdin",
            ]
            answer = peer + b"\1" + subprocess.check_output(derive, input=X25519_DER_PREFIX + peer)
            if self.unread_from is None or peer == BASE_POINT:
                self.element.sendall(answer)
            else:
                late, self.unread_from = answer[self.unread_from :], None
                self.is_element_busy.set()

    def reset_during_a_hello(self, unread_from):
        """The element's answer, from that byte on, reaches the next boot."""
        self.unread_from = unread_from
        self.monitor.sendall(b"system_reset\n")
        self.wait_for("booted")
        assert self.is_element_busy.wait(TIMEOUT_S), "it began no handshake"
        self.is_element_busy.clear()
        self.monitor.sendall(b"system_reset\n")
        self.wait_for("booted")

    def uplink(self):
        unfinished = b""
        while more := self.modem.recv(4096):
            *frames, unfinished = (unfinished + more).split(b"\xc0")
            for frame in frames if self.has_coverage else []:
                self.bytes_sent += len(frame) - len(HOME)
                path_and_datagram = frame.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb")
                # Its port may as well stay.
                to, datagram = path_and_datagram[1:19], path_and_datagram[19:]
                if to[:16] == HOME[:16] and not (self.is_home_dead and to == HOME):
                    self.radio.sendto(datagram, (HOST, int.from_bytes(to[16:], "big")))

    def downlink(self):
        while datagram := self.radio.recv(4096):
            if self.hears:
                self.modem.sendall(
                    datagram.replace(b"\xdb", b"\xdb\xdd").replace(b"\xc0", b"\xdb\xdc") + b"\xc0"
                )

    def wait_for(self, wanted):
        """Returns the number that the tracker says with that word."""
        while True:
            word, number = self.lines.readline().split()
            assert word not in ("panic", "warning"), f"the tracker said {word} {number}"
            self.handshakes += word == "connected"
            self.peak_ram = max(self.peak_ram, int(number) if word == "ram" else 0)
            if word == wanted:
                return int(number)

    def queue(self, count):
        for _ in range(count):
            number = len(self.reports)
            self.reports.append(f"report {number} ".ljust(1024 if number % 10 == 9 else 50, "x"))
            self.console.sendall(f"{self.reports[-1]}\n".encode())
            self.wait_for("queued")

    def report(self, count):
        self.queue(count)
        while self.wait_for("pending"):
            pass


def receiver():
    return command("vehicle", vehicle).split("through server ")[1].splitlines()[0]


tracker = Tracker()
assert tracker.wait_for("booted") == 0
tracker.report(30)

before = receiver()
command("flap", "--share", "1", "--over", "0")
tracker.report(30)
assert receiver() != before, "the flap did not move the tracker"

tracker.is_home_dead = True
tracker.report(3)
tracker.is_home_dead = False

command("rekey")
# Enough to go round the outbox's ring.
for _ in range(8):
    tracker.report(50)
assert tracker.bytes_sent < sum(map(len, tracker.reports)), "its reports were not packed"
assert tracker.handshakes == 1, "a flap or a rekey cost a handshake"

tracker.has_coverage = False
tracker.queue(1)
time.sleep(4)
tracker.modem.sendall(b"\xc0")
assert tracker.wait_for("due"), "it would have waited for its next retry"
assert tracker.wait_for("seconds") >= 2**32 // 100, "its clock went back as the board's counter wrapped"
tracker.has_coverage = True
tracker.report(1)
late = json.loads(command("query", vehicle, "--last", "2", "--format", "json"))[0]
assert 2000 <= late["received_ms"] - late["made_ms"] <= 1000 * TIMEOUT_S, "it did not say when that was made"

# It has kept the list, so it need not hear from home after a reset.
tracker.is_home_dead = True
tracker.monitor.sendall(b"system_reset\n")
tracker.wait_for("booted")
tracker.report(1)
tracker.is_home_dead = False

# An urgent report overtakes a backlog, even across a reset.
tracker.has_coverage = False
tracker.reports.append("!SOS")
tracker.queue(40)
tracker.console.sendall(b"!SOS\n")
tracker.wait_for("queued")
tracker.monitor.sendall(b"system_reset\n")
assert tracker.wait_for("booted") == 41
tracker.has_coverage = True
tracker.report(1)

# The group saves some of these, but the tracker cannot know which.
tracker.hears = False
tracker.queue(40)
tracker.monitor.sendall(b"system_reset\n")
assert tracker.wait_for("booted") == 40
# It must also learn a new handshake key, which takes the deepest stack: that of checking a signature.
command("rekey", "--fresh")
tracker.hears = True
tracker.report(10)

# The longest command is handed over until it is finished, and never after.
command("command", "send", vehicle, "--payload", "x" * 1024)
command("command", "send", vehicle, "--payload", "next")
tracker.queue(1)
assert tracker.wait_for("command") == 1024
tracker.monitor.sendall(b"system_reset\n")
tracker.wait_for("booted")
assert tracker.wait_for("command") == 1024
tracker.hears = False
tracker.console.sendall(b"=first\n")
tracker.wait_for("finished")
tracker.monitor.sendall(b"system_reset\n")
tracker.wait_for("booted")
tracker.hears = True
assert tracker.wait_for("command") == len("next")
tracker.report(1)
seen = map(json.loads, command("command", "status", vehicle, "--json").splitlines())
assert next(seen)["state"] == "done"

# A reset does not stop the secure element, and its late answer must not be taken for the next.
for unread_from in (0, 1, -16) if element_key else ():
    tracker.reset_during_a_hello(unread_from)
    tracker.report(1)

assert command("query", vehicle).splitlines() == tracker.reports
assert bool(tracker.agreements) == bool(element_key)
assert tracker.peak_ram < RAM_BYTES
print(f"the group saved {vehicle}'s {len(tracker.reports)} reports, once each and in order")
print(f"it used {tracker.peak_ram} bytes of RAM, its stack included")
