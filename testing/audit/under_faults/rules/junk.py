"""What a server does with a datagram that no vehicle made, and whether it kept to AF_XDP."""

from collections.abc import Iterator

import wire
from judge import Judge

UNANSWERED = "junk gets no ack, and no longer reply"
ATTACHED = "a server with `xdp_interface` takes datagrams by AF_XDP"
SEALED = wire.Kind.SHORT_ACK, wire.Kind.LONG_ACK, wire.Kind.MAIL, wire.Kind.WELCOME
TAKING, REFUSED = "taking vehicles' datagrams by AF_XDP", "serving vehicles by the socket alone"


def broken(truth: Judge, events: list[dict]) -> Iterator[tuple[str, dict, str]]:
    for e in events:
        if e["e"] == "junk":
            replies = list(map(bytes.fromhex, e["replies"]))
            if sum(map(len, replies)) > e["length"] or any(wire.kind_of(it) in SEALED for it in replies):
                yield UNANSWERED, e, "this did"
        elif e["e"] == "log" and REFUSED in e["text"]:
            yield ATTACHED, e, next(it for it in e["text"].splitlines() if REFUSED in it)


def forgeries(truth: Judge) -> Iterator[tuple[str, dict, dict]]:
    if e := truth.last("junk", lambda e: e["length"]):
        yield UNANSWERED, e, {"replies": ["00" * (e["length"] + 1)]}
    if e := truth.last("log", lambda e: TAKING in e["text"]):
        yield ATTACHED, e, {"text": REFUSED}
