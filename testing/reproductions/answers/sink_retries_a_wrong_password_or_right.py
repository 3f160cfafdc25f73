"""The brokers refuse the sink's password, its right to a group, or its records. Its helper must exit 1 and say what to mend,
and not ask for another try. The password's file is as Windows saves it."""

import contextlib
import ctypes
import socket
import struct
import tempfile
import threading

from broker_relay import FIND_COORDINATOR, PRODUCE, frame
from group import verdict
from mock_kafka import cluster, create_topic, helper, kafka

SASL_HANDSHAKE, API_VERSIONS, SASL_AUTHENTICATE = 17, 18, 36
GROUP_FORBIDDEN, OLD_FORMAT, WRONG_PASSWORD, INVALID_RECORD = 30, 43, 58, 87
PASSWORD = "hunter2"


def string(text: bytes) -> bytes:
    return len(text).to_bytes(2, "big") + text


def refuse_every_password(listener: socket.socket) -> None:
    known = [(SASL_HANDSHAKE, 0, 1), (API_VERSIONS, 0, 3), (SASL_AUTHENTICATE, 0, 0)]
    answers = {
        API_VERSIONS: b"\0\0\4" + b"".join(struct.pack(">hhhx", *it) for it in known) + bytes(5),
        SASL_HANDSHAKE: struct.pack(">hi", 0, 1) + string(b"PLAIN"),
        SASL_AUTHENTICATE: struct.pack(">h", WRONG_PASSWORD) + string(b"Invalid password") + bytes(4),
    }
    while True:
        with contextlib.suppress(OSError, struct.error), listener.accept()[0] as client:
            while request := frame(client):
                answer = request[4:8] + answers[int.from_bytes(request[:2], "big")]
                client.sendall(len(answer).to_bytes(4, "big") + answer)


def expect(advice: str, **flags: str) -> None:
    done = helper("key value\ncommit cursors\n", **flags)
    if done.returncode != 1 or advice not in done.stderr or PASSWORD in done.stderr:
        verdict(True, f"in place of {advice!r}, it exited {done.returncode}: {done.stderr.strip()}")


def fail_next(request: int, *codes: int) -> None:
    array = (ctypes.c_int * len(codes))(*codes)
    kafka.rd_kafka_mock_push_request_errors_array(cluster, request, ctypes.c_size_t(len(codes)), array)


listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=refuse_every_password, args=[listener], daemon=True).start()
with tempfile.NamedTemporaryFile("w", encoding="utf-8-sig", newline="\r\n") as properties:
    lines = ["security.protocol=sasl_plaintext", "sasl.mechanism=PLAIN", "sasl.username=sink"]
    print(*lines, f"sasl.password={PASSWORD}", sep="\n", file=properties, flush=True)
    expect("sasl.*", properties=properties.name, brokers=f"127.0.0.1:{listener.getsockname()[1]}")

create_topic("reports", 3)
create_topic("reports-cursors", 3)
fail_next(PRODUCE, INVALID_RECORD)
expect("validation")
fail_next(PRODUCE, OLD_FORMAT)
expect("message.format.version")
# The first look is the producer's, for the coordinator of its transactions.
fail_next(FIND_COORDINATOR, 0, *[GROUP_FORBIDDEN] * 1000)
expect("rights")
verdict(False, "each refusal ended the helper, with what to mend")
