"""Three disks are copied, one server at a time, and the shard compacts its flushes after the first. A restore from the
three must have every report, though pieces of the small segments cannot be decoded with those of the large one.
The first copy has a part, or with `parity` it has the only parity. With `two-parities` there is parity on either side, which nothing can decode.
The restore must then name the loss, a query must be refused, and all five disks must give the missing reports as a file.

Control: the compaction comes before the first copy."""

import subprocess as sp
import sys

from group import is_refused, noise, pieces_in, verdict
from history_rig import one_van_a_part
from left_behind import reports_named_by
from restore_rig import wait_for
from sources_rig import CONTROL, Group, say

group = Group([1] * 5, flush_bytes=16384).found()
sent = {name: [] for name in one_van_a_part(group)}
for _ in range(3):
    for name in sent:
        group.report(name, lines := noise(20, 1000)) or sys.exit("set-up failed: no ack")
        sent[name] += lines
group.await_health()
pieces = lambda server: pieces_in(f"{group.data(server)}/shards/0")
with_parity = [it for it in group.servers if any("parity" in file for file in pieces(it))]
first, second = [it for it in group.servers if it not in with_parity][:2]


def copy(server):
    group.kill(server)
    sp.run(["cp", "-a", group.data(server), path := f"{group.root}/copy{server}"], check=True)
    group.start(server)
    group.must("status", "--wait")
    return path


def compact():
    group.must("compact")
    wait_for("the small segments to go", lambda: all(len(pieces(it)) == 1 for it in group.servers))


CONTROL and compact()
servers = [with_parity[0], first, second] if "parity" in sys.argv else [first, second, with_parity[0]]
if "two-parities" in sys.argv:
    servers = [with_parity[0], first, with_parity[1]]
copies = [copy(servers[0])]
CONTROL or compact()
copies += map(copy, servers[1:])
done = group.must_restore("--revoked", "/dev/null", disks=copies)
left = {name: group.query(name, "--skip-lost") for name in sent}
if any(error for _, error in left.values()):
    sys.exit("set-up failed: a query with --skip-lost failed")
if "two-parities" in sys.argv:
    missing = sorted((name, it) for name in sent for it in set(sent[name]) - set(left[name][0]))
    is_named = "The disks lack some of the earlier reports" in done.stderr
    are_refused = all(
        is_refused(group.run("query", name), "--skip-lost") for name in {it[0] for it in missing}
    )
    disks = (f"{group.former}/data{it}" for it in range(1, 6))
    written = reports_named_by(say(group, "inspect", "--left-behind", *disks))
    verdict(
        not (missing and is_named and are_refused and written == missing),
        f"{len(missing)} reports are missing; named: {is_named}; refused: {are_refused}; {len(written)} are written",
    )
lost = sum(len(set(sent[name]) - set(left[name][0])) for name in sent)
verdict(
    lost,
    f"restored from three sound copies, the group lacks {lost} of 180 reports from before the first copy",
)
