"""Rules that build on what the judge has worked out from a record.

Each module has `broken(truth, events)`, which gives a promise, the event that breaks it, and why. Its `forgeries(truth)` gives
a promise, a real event, and changes to that event which must break the promise. No rule limits how long anything may take.
"""

from . import (
    alarms,
    counts,
    errors,
    guests,
    health,
    junk,
    limits,
    logs,
    lost_spans,
    made,
    nonce_ranges,
    spans,
)

MODULES = alarms, counts, errors, guests, health, junk, limits, logs, lost_spans, made, nonce_ranges, spans


def judge(truth):
    for module in MODULES:
        for promise, e, why in module.broken(truth, truth.answers):
            truth.fail(promise, e, why)


def trials(truth):
    """Gives each forgery's promise, and whether it was caught."""
    for module in MODULES:
        for promise, real, changes in module.forgeries(truth):
            forged = {**real, **changes}
            found = module.broken(truth, [forged if e is real else e for e in truth.answers])
            yield promise, any(it == promise and e is forged for it, e, _ in found)
