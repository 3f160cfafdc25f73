# Bug 750: the table's `gaps` left out some lost spans

Status: fixed. Found by reading, while [bug 650](bug-650-every-clock-is-slow-at-a-restore.md) was being fixed.

After a restore from disks, each earlier blackout and each fork's dates are a lost span. Queries and the feed refused those dates, but `gaps` did not list them, so a reader of the table took them to be whole.

Such a span has dates and no positions, and `gaps` was made from positions. It now lists every span that the servers refuse.

The test is in the simulation's `lost_spans.rs`, for snapshots that served before their restore.
