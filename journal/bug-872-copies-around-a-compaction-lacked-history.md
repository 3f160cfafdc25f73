# Bug 872: three copies around a compaction lacked old history

Status: fixed wherever the pieces can be decoded, and otherwise a limit. What further disks have is [written out](reports-that-a-restore-leaves-behind.md). Found by a tester of restores.

A restore from three sound copies lacked 60 of 180 reports from before the first.

**Cause.** Decoding took three pieces of one segment. One disk had pieces of the small segments, and two of the large one.

**Fix.** A part that other segments or logs have is written again, checked against its fingerprint, and used to decode. That works in either direction.

**What is left.** If two of the three disks have parity, and they are from either side of the compaction, each segment has only two pieces. Each parity covers other bytes, so no decoding can use both.
A purge between the copies can do the same. The command names that loss, and the guide now asks for all five disks, or for three of one moment.

**Test.** `testing/reproductions/sources/copies_around_a_compaction.py`.

That is no oversight in the decoder. Parity is linear in the bytes of the parts' files, and a compaction sorts and compresses the reports anew. Each byte of either parity is then one equation in two unknown bytes, and only that compression ties the two sets together.
So the two may well determine the reports, but only a search through possible reports could find them. That is infeasible, and not impossible in principle.
A backup's manifest has fingerprints and no reports. Keeping the small pieces after a compaction would only move the moment at which they go.
The case `two-parities` checks that the loss is named and refused, and that all five disks give the missing reports as a file.
