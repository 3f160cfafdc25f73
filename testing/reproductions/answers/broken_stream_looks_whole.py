"""A reader asks for a session's reports as a stream, over HTTP/1.0, as some proxies do. The shard fails part of the
way through. That version ends every body by closing the connection, so the short answer looks whole."""

import http.client
import socket

import https
from group import Group, noise, verdict

COUNT = 8000  # More than the sockets hold.
group = Group([1] * 5).found()
group.must("enroll", "van")
assert group.send("van", noise(COUNT), via=1, patience=120)
session = https.call(group, 1, "admin", "GET", "/v1/vehicles/van")[1]["session"]


def begin(version):
    link = https.connect(group, 1, "admin", timeout=60)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    head = f"GET /v1/sessions/{session}/reports {version}\r\nHost: a\r\nAccept: application/x-ndjson\r\n\r\n"
    link.sock.sendall(head.encode())
    response = http.client.HTTPResponse(link.sock)
    response.begin()
    return response


def finish(response):
    """How many lines came, or else the error."""
    try:
        body = response.read()
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__
    return body.count(b"\n") if response.status == 200 else f"{response.status} {body.decode()}"


assert finish(begin("HTTP/1.1")) == COUNT
responses = {version: begin(version) for version in ("HTTP/1.0", "HTTP/1.1")}
group.kill(2, 3, 4, 5)
outcomes = {version: finish(it) for version, it in responses.items()}
assert COUNT not in outcomes.values(), "set-up failed: the stream ended before the shard did"
verdict(any(isinstance(it, int) for it in outcomes.values()), f"of {COUNT} reports: {outcomes}")
