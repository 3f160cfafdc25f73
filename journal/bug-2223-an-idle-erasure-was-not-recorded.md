# Bug 2223: an erasure that found nothing was not recorded

Status: fixed on group version 3. Found by a tester of operators' tools.

The disks went back to snapshots in which a van had no report left, and it was erased. A restore from both sides kept the other, and served the report that the van had saved there.

**Cause.** An erasure that adds nothing was logged only after a cut, or in a shard that has had commands. A return to snapshots makes no cut.

**Fix.** It is also logged if it is the vehicle's first since a blackout. A restore already takes an erasure of all that one side had to mean the other's earlier reports too.

**Cost.** Such an erasure now causes a purge.

**Test.** `histories/idle_erasure_in_a_fork.py`, also with `again`.
