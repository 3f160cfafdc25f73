"""A limited reader is given a second van, whose report its cursors have passed. The feed and the sink must stop and say
so, and go on once they are told to."""

from pathlib import Path

from erasure_rig import until
from group import Group, need, verdict
from readers_rig import Kafka, follow

g = Group([1] * 5).found()
kafka, names = Kafka(g), Path(g.root, "names.csv")
key = "--credentials", f"{g.dir}/credentials/acme.reader"


def issue(vans, *flags):
    names.write_text("\n".join(["name", *vans, ""]))
    g.must("credential", "issue", "reader", "acme", "--vehicles", names, *flags)


def deliver(van, total, *flags):
    """What each reader said, if it failed."""
    need(g.send(van, ["report"], 1), "send")
    readers = feed, _ = follow(g, "feed", *key, *flags), kafka.sink("sink", *key, *flags)
    have_ended = lambda: all(it.poll() is not None for it in readers)
    until(lambda: have_ended() or len(feed.payloads()) == len(kafka.records()) == total, 120, "the readers")
    for it in readers:
        it.terminate()
    return [it.said() for it in readers if it.wait()]


for van in "van", "cab":
    g.must("enroll", van)
need(g.send("cab", ["early"], 1), "send")
issue(["van"])
need(not deliver("van", 1), "the first run")
issue(["van", "cab"], "--replace", "--yes")
if sum("--skip-earlier" in it for it in deliver("cab", 2)) < 2:
    verdict(True, "a reader went on without the earlier report")
failures = deliver("cab", 3, "--skip-earlier") + deliver("cab", 4)
verdict(failures, f"both were refused, and after --skip-earlier these failed: {failures}")
