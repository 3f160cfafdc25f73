"""Rehearses `restore` beside a running group, as docs/disaster-recovery.md advises. Then uses one spare
machine's folder against the running group: asks its peer port for the directory, and looks for the group
secret in the answer; and tries the guide's `remove --now`. Control: the same with the folder of a server
from an unrelated group."""

import glob
import os
import socket
import ssl
import struct
import subprocess as sp
import time

from group import BINARY, Group, verdict
from https import call

group = Group([1] * 5).found()
os.mkdir(f"{group.root}/lake")
group.must("enroll", "van")
assert group.send("van", ["a report"], via=1)
group.must("archive", "set", f"{group.root}/lake")
while len(glob.glob(f"{group.root}/lake/group-*/backups/*/*")) < 5:
    time.sleep(0.5)
spare = Group([1] * 5)
restored = sp.run(
    [
        BINARY,
        "--dir",
        f"{spare.root}/rehearsal",
        "restore",
        "--old-dir",
        group.dir,
        "--from",
        f"{group.root}/lake",
        "--plan",
        f"{spare.root}/plan.toml",
        "--yes",
    ],
    capture_output=True,
    text=True,
)
assert restored.returncode == 0, restored.stderr
folder = sorted(glob.glob(f"{spare.root}/rehearsal/servers/*"), key=lambda it: int(os.path.basename(it)))[0]


def gets_the_secret(folder):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(f"{folder}/cert.pem", f"{folder}/key.pem")
    context.set_alpn_protocols(["wrenfield-frames/1"])
    # Frame version 17, an empty header, and one message: `WantDirectory`.
    frame, heard = bytes([17, 0, 0, 0, 0, 1]) + struct.pack("<I", 1) + bytes([4]), b""
    try:
        with context.wrap_socket(socket.create_connection((f"{group.net}.1", 27101), timeout=2)) as link:
            link.sendall(struct.pack(">I", len(frame)) + frame)
            until = time.time() + 3
            while time.time() < until and (more := link.recv(65536)):
                heard += more
    except OSError:
        pass
    secret = open(f"{group.dir}/servers/1/group.secret").read().strip()
    return bytes.fromhex(secret) in heard or secret.encode() in heard


assert not gets_the_secret(f"{spare.dir}/servers/2"), "the control got the secret"
has_secret, status = gets_the_secret(folder), call(group, 1, folder, "GET", "/v1/status")[0]
removal = group.run("remove", "--now", os.path.basename(folder), "--yes", timeout=20)
print("remove:", removal.returncode, removal.stderr.strip())
verdict(
    has_secret or status == 200,
    f"the rehearsal's server {os.path.basename(folder)} {'is' if has_secret else 'is not'} given the running group's secret; "
    f"/v1/status answers {status}; `remove` exited {removal.returncode}",
)
