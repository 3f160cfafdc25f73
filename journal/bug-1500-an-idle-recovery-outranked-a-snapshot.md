# Bug 1500: an unsafe recovery that had saved nothing outranked a snapshot with more

Status: fixed. If the two histories disagree, the other one's reports are [written out](reports-that-a-restore-leaves-behind.md). Found by a tester of the fix of [bug 1221](bug-1221-an-unfinished-recovery-outranked-later-disks.md).

An unsafe recovery gave up 18 of 36 reports, and got a third server. The group was lost before it saved anything. A restore was given a snapshot that had all 36. It kept 18, named no loss, and advised wiping the snapshot.

**Cause.** A log that had been cut gave way only while it lacked three voters. And no restore ever named the reports of a history that it did not go on from.

**Fix.** A cut log, or its backup, that has saved no report since now gives way to a source that has more reports, and all else that it has: vehicles, keys, commands, erasures and archived objects.
Whenever some source has reports of another history than the base, `restore` says so before it asks, and tells the operator to keep the disks.

A session has one report under each number, so a restore can keep only one of two histories that have both gone on. It prefers the recovered one, since the root key has accepted the other's loss.

**Second fix.** One command since the recovery still cost the 18 reports. The snapshot now *joins* such a log: it takes on its new vehicles, keys, revocations and mailboxes.
The result is then checked against the list of facts, and is used only if it lacks nothing that either has. So a case with no rule of its own falls back to the recovered log, and to naming the loss.

**Left.** That happens if the recovered log has saved a report, an alarm or an erasure, has split or archived more, or if both have changed one vehicle's key or mail. With reports on both sides, 48 of 66 are kept, since no restore can give both under their numbers. The file has the other 18.

**Test.** `sources/snapshot_beside_a_finished_recovery.py`.
