"""A limited reader learns nothing of other vehicles. The judge holds its answers about its own to the usual rules."""

OWN = "a limited reader gets only its own vehicles"
UNTOLD = "a limited reader is told of no other vehicle"
ALLOWED = "a limited reader is refused only other vehicles"


def broken(truth, events):
    for e in (e for e in events if "only" in e):
        if e["e"] == "text":
            for v in set(truth.vans) - set(e["only"]):
                if {truth.vans[v]["session"], truth.vans[v]["name"]} & set(e["words"]):
                    yield UNTOLD, e, f"it names van{v}"
        elif e["e"] == "pried" and (e["answer"] is not None or e["path"].startswith("sessions/")):
            yield OWN, e, "another's session must get 403, and its name null"
        elif e["e"] == "page" and (others := {row[0] for row in e["rows"]} - set(e["only"])):
            yield OWN, e, f"it has reports of {sorted(others)}"
        elif e["e"] == "refused" and e["status"] == 403 and not e.get("pries"):
            yield ALLOWED, e, "this was about its own"


def forgeries(truth):
    is_limited = lambda e: "only" in e
    if not (e := truth.last("text", is_limited)):
        return
    other = min(set(truth.vans) - set(e["only"]))
    for word in ("session", "name"):
        yield UNTOLD, e, {"words": [truth.vans[other][word]]}
    if e := truth.last("page", is_limited):
        yield OWN, e, {"rows": [[other, 0, 0, 0, True]]}
    if e := truth.last("pried", is_limited):
        yield OWN, e, {"answer": {"registered": True}}
    if e := truth.last("refused", lambda e: e.get("pries") and e["status"] == 403):
        yield ALLOWED, e, {"pries": False}
