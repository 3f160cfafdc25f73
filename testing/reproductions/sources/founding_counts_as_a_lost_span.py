"""A group that has never had a blackout is restored from all its disks. A query that ends before they stopped lacks
nothing, and must be answered. With `control` it begins after the group was founded. With `released`, 0.2.0 founds it."""

import sys
import time

from group import BINARY, need, verdict
from previous_release import previous
from sources_rig import Group

founder = previous(release="0.2.0") if "released" in sys.argv else BINARY
group = Group([1] * 5, binary=founder).found().with_archive()
since = ["--since", int(time.time() * 1000)] if "control" in sys.argv else []
time.sleep(2)
group.enroll("van")
need(group.report("van", ["first"], patience=120), "no ack")
until = int(time.time() * 1000) + 2000
time.sleep(4)
need(group.report("van", ["second"], patience=120), "no ack")
group.binary = BINARY
group.must_restore()
left, error = group.query("van", *since, "--until", until)
need(not error or "abandoned" in error, error)
verdict(error or left != ["first"], f"the query gives {left}, and says: {error}")
