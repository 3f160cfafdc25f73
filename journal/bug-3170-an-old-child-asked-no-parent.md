# Bug 3170: a child that 0.1.0 split off never asked its parent for lost spans

Status: fixed. Found by putting [bug 455](bug-455-an-unsafe-recovery-left-no-lost-span.md)'s story on real disks, with a vehicle that had not reported since the loss.

After an unsafe recovery and a split on group version 1, a query of the lost dates was empty, with exit status 0. An export was refused, as it should be.
The child was to ask its parent if it had a cut of its own. The unit test gave it one by hand, but a real child that is split off after the recovery has none.
A vehicle with later reports hid that, since its query goes to the parent anyway. The simulation's vehicles all had some.

The child now also asks if the group was founded on version 1 and has had an unsafe recovery. To ask in every group would make each such query need the parent, where the child has the spans already.
The test is `released/lost_span_outlives_old_splits.py`.
