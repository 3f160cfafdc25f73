"""Whether a disk that lacks some of its share of history still has its share of one report.

No disk can say that alone, since it may hold only parity of a flush, or other sessions' parts. So this goes
by what `inspect --json --flushes` lists of one session on every disk."""


def lacks_only_others(own, seq, listed):
    """`own` is one disk's `shards`, and `listed` is those of all the disks together."""
    for shard in (it for it in own if seq in range(*it["reports"])):
        parts = [part for it in listed if it["shard"] == shard["shard"] for part in it["parts"]]
        places = flushes_that_may_hold(seq, parts, shard["flushes"])
        if places and not any(places.intersection(range(*gap)) for gap in shard["lacks"]):
            return True
    return False


def flushes_that_may_hold(seq, parts, flushes):
    """Only a part that was read from a disk rules a flush out. If none is left, the report is missing."""
    places = set(range(flushes))
    for part in parts:
        start, end = part["flushes"]
        if not part["reports"]:
            places -= set(range(start, end))
        elif seq < part["reports"][0]:
            places &= set(range(start))
        elif seq >= part["reports"][1]:
            places -= set(range(end))
        else:
            places &= set(range(start, end))
    return places
