"""No log or error has a report's bytes, as they are or in any usual notation."""

import base64
import re

from world import payload_of

SILENT = "no report is in a log or an error"
# A report begins with its vehicle and its number, which are both small. Six more bytes tell it from chance.
HEAD = re.compile(rb"(?=(\0.\0\0.{8}))", re.DOTALL)


def readings(text):
    yield text.encode("latin-1", "replace")
    for run in re.findall(r"[0-9a-fA-F]{24,}", text):
        yield from (bytes.fromhex(it[: len(it) // 2 * 2]) for it in (run, run[1:]))
    for run in re.findall(r"[A-Za-z0-9+/]{16,}", text):
        yield from (base64.b64decode(run[at:][: (len(run) - at) // 4 * 4]) for at in range(4))
    for run in re.findall(r"(?:\d{1,3}, ?){12,}", text):
        yield bytes(int(it) % 256 for it in re.findall(r"\d+", run))


def broken(truth, events):
    for e in (e for e in events if e["e"] in ("log", "refused")):
        for head in (head for data in readings(e.get("text", "")) for head in HEAD.findall(data)):
            v, n = head[1], int.from_bytes(head[2:6], "big")
            if payload_of(v, n).startswith(head):
                yield SILENT, e, f"it has van{v}'s report {n}"


def forgeries(truth):
    report = payload_of(1, 2)
    notations = report.decode("latin-1"), report.hex(), base64.b64encode(report).decode(), list(report)
    if e := truth.last("log", lambda e: True):
        for it in notations:
            yield SILENT, e, {"text": f"{e['text']}dropped a{it}\n"}
