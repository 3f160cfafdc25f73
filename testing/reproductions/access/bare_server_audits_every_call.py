"""A server that is given no --audit-log must still write exactly one line for each call: read, refused, malformed or
abandoned. A caller's text must stay text."""

import json
from collections import Counter
from pathlib import Path
from urllib.parse import quote

from group import Group, need, verdict, wait_for
from https import call, connect

TEXT = 'x"}\n{"result":"ok"}\x1b[2J\u202e'
group = Group([2, 2, 1]).found()
group.must("credential", "issue", "reader", "ada")
group.must("credential", "issue", "sender", "ada")
group.must("enroll", "van")
reader, sender = "credentials/ada.reader", "credentials/ada.sender"
log = Path(group.config(1)).with_suffix(".audit.jsonl")
if not log.exists():
    verdict(True, "the server has no audit log")


def lines():
    whole = [it for it in log.read_bytes().splitlines(keepends=True) if it.endswith(b"\n")]
    return [it for it in map(json.loads, whole) if (it["caller"] or "").startswith("ada.")]


def hang_up(folder, text):
    link = connect(group, 1, folder)
    link.connect()
    link.sock.sendall(text)
    link.sock.shutdown(1)
    while link.sock.recv(4096):
        pass
    link.close()


told = Counter()
for folder, method, path, body in (
    (reader, "GET", "/v1/vehicles/van", ...),
    (reader, "GET", f"/v1/vehicles/{quote(TEXT)}", ...),
    (reader, "GET", "/nothing", ...),
    (reader, "DELETE", "/v1/status", ...),
    (reader, "POST", "/v1/flush", ...),
    (reader, "POST", "/v1/commands/status", {TEXT: "a secret"}),
    (sender, "GET", f"/v1/commands/{quote(TEXT)}/totals", ...),
    (sender, "POST", "/v1/commands", b"a secret" * 100),
):
    for _ in range(5):
        told[method, path, need(call(group, 1, folder, method, path, body)[0], f"an answer to {path}")] += 1
hang_up(reader, "GET /v1/vehicles/\u202eé HTTP/1.1\r\nConnection: close\r\n\r\n".encode())
hang_up(reader, b"\x1b[2J nonsense\r\n\r\n")
head = b"POST /v1/commands/cancel HTTP/1.1\r\nContent-Type: application/json\r\n"
hang_up(sender, head + b"Content-Length: 90\r\n\r\n{")
with group.paused(2, 3, 4, 5):
    hang_up(sender, b"GET /v1/commands/" + b"0" * 32 + b"/totals HTTP/1.1\r\n\r\n")
call(group, 1, reader, "GET", "/last")
wait_for("the last line", lambda: any(it["target"] == "/last" for it in lines()))

logged = Counter((it["method"], it["target"], it["status"]) for it in lines())
others = sorted(str(it) for it in (logged - told).elements())
text = log.read_bytes()
is_text = all(32 <= it < 127 or it == 10 for it in text) and b"secret" not in text
verdict(
    bool(told - logged) or len(others) != 5 or not is_text,
    f"missing: {list(told - logged)}; for four hang-ups and the last call: {others}; plain text: {is_text}",
)
