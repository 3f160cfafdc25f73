"""An unsafe recovery loses two acknowledged reports. A query, an export and the feed of their dates are then empty, with no
error. Each must be refused, in the shard and in its children, and give what is left with --skip-lost. No other dates may
be refused, even in a site that is added later."""

import time

from erasure_rig import abandon
from group import is_refused, verdict
from restore_rig import Fleet


def now():
    time.sleep(1)
    middle = int(time.time() * 1000)
    time.sleep(1)
    return middle


def check(when):
    span = "--since", since, "--until", before
    for read in ("query", "van", *span), ("export", f"{group.root}/out", *span), ("feed", *span[:2]):
        if not is_refused(group.run(*read), "give --skip-lost"):
            verdict(True, f"{when}, `{read[0]}` of the lost reports' dates exits 0")
    answers = [
        group.query("van"),
        group.query("van", "--since", since, "--skip-lost"),
        group.query("van", "--since", recovered),
        len(group.must("feed", "--since", since, "--skip-lost").splitlines()),
        len(group.must("feed", "--since", recovered).splitlines()),
    ]
    if answers != [(["a1", "a4"], 0), (["a4"], 0), (["a4"], 0), 1, 1]:
        verdict(True, f"{when}, the reports that are left read as {answers}")


group = Fleet([2] * 4).found()
group.enroll("van")
assert group.report("van", ["a1"], patience=90)
group.must("redundancy", "five-copies")
group.must("compact")
group.await_health()
voters = group.status()["shards"][0]["voters"]
group.kill(*voters[3:])
since = now()
assert group.report("van", ["a2", "a3"], patience=90)
before = now()
abandon(group, voters[:3], voters[3:])
group.await_health()
recovered = now()
assert group.report("van", ["a4"], patience=90)
check("after the recovery")

group.must("split", 0)
check("after a split")

added = group.must("add", "--site", "s5", "--location", "5,0", "--listen", ",".join(group.addresses(9)))
assert "has a shard of its own" in added
group.tune(9)
group.start(9)
group.await_health()
group.enroll("new", "s5")
assert group.report("new", ["b1"], patience=90)
answer = group.query("new", "--since", since)
verdict(answer != (["b1"], 0), f"the lost dates are refused, and in a later site they give {answer}")
