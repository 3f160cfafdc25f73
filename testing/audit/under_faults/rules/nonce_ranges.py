"""A server that has been killed never goes on in a range of nonces that it had. The judge tells two servers apart."""

ONCE = "no range of nonces is granted twice"


def broken(truth, events):
    """The process that answers a packet was alive after it was sent."""
    first_seen, killed = {}, {}
    for e in events:
        if e["e"] == "killed":
            killed.setdefault(e["host"], []).append(e["t1"])
        elif e["e"] == "ack":
            seen = first_seen.setdefault((truth.h(e), e["nonce"][:12]), e["t1"])
            if any(seen < t < e.get("sent", 0) for t in killed.get(e["sealer"], [])):
                yield ONCE, e, "its server had sealed with it before it was killed"


def forgeries(truth):
    for kill in truth.of["killed"]:
        acks = [e for e in truth.of["ack"] if e["sealer"] == kill["host"] and "sent" in e and not truth.h(e)]
        if acks and acks[0]["t1"] < kill["t1"] < acks[-1]["sent"]:
            yield ONCE, acks[-1], {"nonce": acks[0]["nonce"][:12] + acks[-1]["nonce"][12:]}
            return
