# Bug 1061: an old group runs on without its store

Status: open. It is what is left of bug 780.

A group keeps its quorums, but cannot reach its store, and is restored elsewhere. It goes on acknowledging vehicles that have not met the new group, which never gets those reports.

To its servers this is the same as an outage of the store, so the only rule that stops it is a lease from the store. Every outage of the store would then stop all acks.
The reports are still on the old disks. Nothing yet reads those before they are wiped, to say that they have entries from after the restore.

The case is `histories/old_group_runs_on_without_its_store.py`.
