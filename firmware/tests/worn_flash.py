"""Fills the C library's outbox out of coverage, lets its flash age, and checks what a real group then saves.

Usage: worn_flash.py WRENFIELD HOST:PORT SEND FOLDER
SEND is the Linux example linked with worn_flash.c.
"""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

wrenfield, address, program, folder = sys.argv[1:]
SECTOR_BYTES = 4096
HEADER_BYTES = 12
REPORTS = [f"report {number} of the day" for number in range(2000)]


def output(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


class Van:
    """It has had one report saved, and holds the rest."""

    def __init__(self, name, **faults):
        self.name, self.credentials, self.flash = (
            name,
            Path(folder, f"{name}.bin"),
            Path(folder, f"{name}.flash"),
        )
        output(wrenfield, "enroll", name)
        enrolled = Path(os.environ["WRENFIELD_DIR"], "vehicles", name, "credentials.json").read_bytes()
        self.credentials.write_bytes(output(Path(__file__).parent.parent / "credentials.py", input=enrolled))
        self.send(REPORTS[:1])
        self.keep(REPORTS[1:], **faults)

    def keep(self, reports, **faults):
        """Pushes them out of coverage, and is switched off."""
        with socket.socket(type=socket.SOCK_DGRAM) as nowhere:
            nowhere.bind(("127.0.0.1", 0))
            with self.start(nowhere.getsockname(), faults) as van:
                van.stdin.write("".join(f"{report}\n" for report in reports))
                van.stdin.close()
                # It says hello only once it has taken every line.
                nowhere.settimeout(300)
                nowhere.recv(1)
                van.kill()

    def start(self, to, faults):
        environment = os.environ | {name: str(value) for name, value in faults.items()}
        command = [program, self.credentials, self.flash, *map(str, to)]
        return subprocess.Popen(
            command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=environment
        )

    def send(self, reports, **faults):
        van = self.start(address.rsplit(":", 1), faults)
        _, warnings = van.communicate("".join(f"{report}\n" for report in reports), timeout=300)
        assert van.returncode == ("lost" in warnings), warnings
        return warnings

    def find(self, number):
        return self.flash.read_bytes().index(REPORTS[number].encode())

    def flip(self, at, bits):
        contents = bytearray(self.flash.read_bytes())
        contents[at] ^= bits
        self.flash.write_bytes(contents)

    def expect(self, warning="", lost=(), **faults):
        warnings = self.send(["the next day"], **faults)
        assert warning in warnings and ("lost" in warnings) == bool(lost), warnings
        saved = output(wrenfield, "query", self.name, text=True).splitlines()
        assert saved == [report for number, report in enumerate(REPORTS) if number not in lost] + [
            "the next day"
        ]
        print(
            f"{self.name}: the group saved {len(saved) - 1} of {len(REPORTS)} reports, once each and in order"
        )


van = Van("flipped-bit-in-every-sector")
for start in range(0, van.flash.stat().st_size, SECTOR_BYTES):
    van.flip(start + 2, 1)  # In the first record: a superseded checkpoint, or a sector's start.
    van.flip(start + 22, 1)  # In that checkpoint's body, or the header of the sector's first report.
van.expect("corrected")

van = Van("misread-at-boot")
van.expect("corrected", MISREAD_AT=van.find(1) - HEADER_BYTES)

Van("misread-while-verifying", MISREAD_AFTER_WRITE=50).expect()

stuck = 4 * SECTOR_BYTES + 100
Van("stuck-bit", STUCK_AT=stuck).expect(STUCK_AT=stuck)

van = Van("two-destroyed-reports")
van.flip(van.find(700) + 3, 0x5A)
van.flip(van.find(1500) - HEADER_BYTES + 2, 0x5A)
van.expect("reports lost so far: 2", lost=(700, 1500))

# Later reports take the places of destroyed ones that the group has, and must not be erased for those.
van = Van("newest-reports-destroyed")
van.send([])
saved, later = [f"saved {number}" for number in range(5)], [f"later {number}" for number in range(9)]
van.send(saved)
contents = bytearray(van.flash.read_bytes())
start, end = (
    contents.index(b"saved 0") - HEADER_BYTES,
    contents.index(b"saved 4") + 7 + 8 + 44,
)  # And the mark.
contents[start:end] = bytes(end - start)
van.flash.write_bytes(contents)
van.keep(later)
warnings = van.send([])
kept = output(wrenfield, "query", van.name, text=True).splitlines()[len(REPORTS) :]
assert kept == saved + later and "renumbered" in warnings, (kept, warnings)
print(f"{van.name}: the group saved all that were pushed afterwards")

van = Van("two-runs-and-a-zero-byte")
with van.start(address.rsplit(":", 1), {}) as first:
    first.stdin.write("speed\0=42\n")
    first.stdin.flush()
    while b"speed" not in van.flash.read_bytes():
        assert first.poll() is None
        time.sleep(0.1)
    second = van.start(address.rsplit(":", 1), {})
    _, warnings = second.communicate("a second run\n", timeout=300)
    assert second.returncode == 1 and "another run" in warnings, warnings
assert first.returncode == 0
assert output(wrenfield, "query", van.name, text=True).splitlines() == REPORTS + ["speed\0=42"]
print(f"{van.name}: the second was refused, and the line was saved whole")
