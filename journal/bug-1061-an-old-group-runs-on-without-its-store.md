# Bug 1061: an old group runs on without its store

Status: a limit. The acks cannot be prevented, `restore` [warns of them](flagging-what-nothing-can-know.md), and their reports are [written out](reports-that-a-restore-leaves-behind.md). It is what is left of bug 780.

A group keeps its quorums, but cannot reach its store, and is restored elsewhere. It goes on acknowledging vehicles that have not met the new group, which never gets those reports.

To its servers this is the same as an outage of the store, so the only rule that stops it is a lease from the store. Every outage of the store would then stop all acks.

The reports are still on the old disks, which the guide had wiped unread. Now `restore` records how far it took each session, and `inspect --left-behind` compares an old disk with that.
It names each vehicle with later reports, a revocation, a new key or an erasure, and fails. It also names the reports that the restore counted and had no source for. It writes those reports to a Parquet file.
It compares with that record and not with the running group, which gives the same numbers out again. A disk's last entry may never have been committed, so it can name a report that nobody acknowledged.

The cases are `histories/old_disks_say_what_was_left_behind.py`, and `histories/old_group_runs_on_without_its_store.py`.
