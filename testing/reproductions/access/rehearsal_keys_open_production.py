"""Rehearses a restore on spare machines, as the guide advises, and throws that group away. A key from one
of its servers' folders then calls the running group's peer port, and asks for the directory. Control: a
key from an unrelated group."""

import glob
import socket
import ssl
import struct

from group import verdict
from restore_rig import Fleet, Restored


def ask_for_the_directory(folder):
    """All that server 1 sends in answer to one `WantDirectory` frame."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(f"{folder}/cert.pem", f"{folder}/key.pem")
    tls.set_alpn_protocols(["wrenfield-frames/1"])
    heard = b""
    try:
        with tls.wrap_socket(socket.create_connection((f"{production.net}.1", 27101), 3)) as link:
            for version in range(17, 40):  # A frame of another version is dropped.
                frame = bytes([version, 0, 0, 0, 0, 1]) + struct.pack("<I", 1) + bytes([4])
                link.sendall(struct.pack(">I", len(frame)) + frame)
            while data := link.recv(1 << 16):
                heard += data
    except OSError:
        pass
    return heard


production = Fleet([1] * 5).found().with_archive()
production.await_backups()
rehearsal = Restored(production).found()
rehearsal.stop()
folder = f"{production.dir}/servers/1"
secret = bytes.fromhex(open(glob.glob(f"{folder}/*secret*")[0]).read().strip())
stranger = secret in ask_for_the_directory(f"{Fleet([1] * 5).dir}/servers/2")
spare = secret in ask_for_the_directory(f"{rehearsal.dir}/servers/8")
for command in (
    ["remove", "--now", 8, "--yes"],
    ["credential", "issue", "server", 8, "--yes"],
    ["credential", "revoke", 8],
):
    print(*command, "->", production.run(*command, timeout=20).stderr.strip())
verdict(
    spare,
    f"the running group gave its group secret and seeds to the rehearsal's key: {spare}; to an unrelated group's: {stranger}",
)
