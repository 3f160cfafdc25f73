"""Three years on, today's programs take over all that a release left when its servers lost power: disks, the
archive, folders, credentials, cursors and outboxes. That group had been restored, had split, and had
revoked and erased vehicles. The sink goes on from the offsets that it had committed."""

import glob
import os

from fixture import COMMIT, Kafka, Unpacked, claim_the_network, feed, reports_of

from group import verdict
from rig import Rig
from tracker import Tracker


def everything_is_as_it_was():
    group.await_health()
    for name, reports in expected["reports"].items():
        assert reports_of(group, name, "--credentials", "group/credentials/partner.reader") == reports, name
    refused = group.run("query", "van1", "--credentials", "group/credentials/leaver.reader")
    assert refused.returncode and "revoked" in refused.stderr, refused
    refused = group.run("send", "stolen", "--to", address, input="stolen\n")
    assert refused.returncode and "revoked" in refused.stderr, refused
    assert "77" in group.must("quota")


claim_the_network()
group = Unpacked(Rig([1] * 5, shim=True).shim)
expected, address = group.expected, group.addresses(group.count)[0]
group.dial("clock", 3 * 365 * 86400, "operator", *group.ids)
os.environ.update(LD_PRELOAD=group.shim, DIALS=f"{group.root}/dialoperator")
group.start(*group.ids)
# Today's servers serve on the formats of 0.3.0 and 0.4.0, and on no earlier ones.
if COMMIT not in ("c0e8f559", "1b59288f"):
    had_no_mandate = COMMIT == "470dfff1"
    assert ("the root allows history to go to" in group.migrate(declares_wiped=False)) == had_no_mandate
everything_is_as_it_was()
assert feed(group, "cursors") == expected["after_cursors"]
if not os.path.exists(os.environ["WRENFIELD_KAFKA"]):
    print("skipped the sink: it needs a build of sinks/kafka")
else:
    assert Kafka(expected["kafka"]).sink(group, len(expected["after_cursors"])) == expected["after_cursors"]

assert "the root allows history to go to" not in group.must("upgrade", "--finalise")
os.rename("group/authority", "vault")
assert "needs the root key" in group.run("retain", "1s", "--yes").stderr
os.rename("vault", "group/authority")
group.must("compact", timeout=300)
group.power_off(*group.ids)
group.start(*group.ids)
everything_is_as_it_was()

assert group.report("sleeper", ["sleeper-awake"], patience=60)
assert group.query("sleeper")[0][-3:] == ["sleeper-logged-2", "sleeper-held", "sleeper-awake"]
tracker = Tracker(glob.glob("group/vehicles/tracker/*.json")[0], address)
tracker.flash[:] = open("flash", "rb").read()
tracker.boot()
assert tracker.drain(60) and group.query("tracker") == (["tracker-sent", "tracker-held"], 0)
os.environ["WRENFIELD_CREDENTIALS"] = "group/credentials/factory.enroller"
group.enroll("newcomer")
assert group.report("newcomer", ["hello"], patience=60)
verdict(False, "all that the release stored was read, before and after a compaction")
