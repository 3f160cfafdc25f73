"""A query by date gives no more than the shortest run, even in a page that is cut short, or where dates have stepped."""

from judge import NEVER

SHORTEST = "a query by date gives the shortest run"


def numbers_by_date(e):
    is_by_date = e["e"] == "query" and {"since_ms", "until_ms"} & set(e["ask"])
    return [row[0] for row in e["rows"] if isinstance(row, list)] if is_by_date else []


def may_be_within(truth, e, seq):
    """No answer has the date of a report that was erased unread."""
    date = truth.dates.get(truth.key(truth.h(e), e["v"], seq))
    return date is None or e["ask"].get("since_ms", 0) <= date < e["ask"].get("until_ms", NEVER)


def is_in_the_run(truth, e, seq):
    later = range(seq, truth.most(truth.h(e), e["v"], e["t1"]))
    return all(any(may_be_within(truth, e, it) for it in side) for side in (range(seq, -1, -1), later))


def broken(truth, events):
    for e in events:
        numbers = numbers_by_date(e)
        for seq in numbers[:1] + numbers[-1:]:
            if not is_in_the_run(truth, e, seq):
                yield SHORTEST, e, f"number {seq} is outside it"


def forgeries(truth):
    for beyond in (lambda it: it[0] - 1, lambda it: it[-1] + 1):
        is_outside = lambda e, beyond=beyond: (
            (it := numbers_by_date(e)) and it[0] > 0 and not is_in_the_run(truth, e, beyond(it))
        )
        if e := truth.last("query", is_outside):
            numbers = numbers_by_date(e)
            yield SHORTEST, e, {"rows": [[seq] for seq in sorted([*numbers, beyond(numbers)])]}
