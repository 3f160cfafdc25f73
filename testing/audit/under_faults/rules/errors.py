"""The form of an error, whatever its cause."""

from judge import problem_in

JSON = "every error is JSON"
RETRY = "a 503 has Retry-After"


def broken(truth, events):
    for e in events:
        if e["e"] == "refused" and e["status"]:
            if not problem_in(e):
                yield JSON, e, "this is not, or gives no reason"
            if e["status"] == 503 and not (e["retry_after"] or "").isdigit():
                yield RETRY, e, "this names no number of seconds"


def forgeries(truth):
    if e := truth.last("refused", lambda e: e["status"] == 503):
        yield JSON, e, {"text": "Service Unavailable"}
        yield JSON, e, {"text": "{}"}
        yield RETRY, e, {"retry_after": None}
