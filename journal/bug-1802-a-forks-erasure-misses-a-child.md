# Bug 1802: a fork's erasure misses a split shard

Status: open, and no fix has been tried. Found by a tester of bug 1641's fix.

A group goes back to snapshots, and a van is erased on one side of that fork. The other side has split the shard, and has a later report of the van. A restore that keeps that side serves the van's earlier reports from the child.

By reading, `hand_down_erasures` gives the child only the part about mail, since the parent has yet to settle whether the erasure was of everything. `inspect --left-behind` fails for the other side's disks, but does not name the erasure.

The test, which is expected to fail, is `histories/forks_erasure_misses_a_child.py`.
