# Bug 319: a restore in place brought back a shorter retention, which deleted reports

Status: fixed.

Found by following up a tester's lead.

Retention was raised after a cold copy. At the restore the copy's shorter age came back, and reports that the operator had meant to keep expired. The guide said to repeat `retain` afterwards, but reports expired meanwhile, even in a group that was still shut.

Shards now expire nothing while a restore has the group shut. Before it opens the group, `restore` sets the latest backup's retention if that is longer. It never takes a shorter one, since that would delete reports on a backup's word.
With no backup it turns retention off and says so, as an unsafe recovery does.

The cost is that after a restore with no archive, reports are kept until the operator runs `retain`. A raise that no backup has, because the archive was paused or down, was still not known. Since [bug 333](bug-333-a-raise-of-retention-that-no-backup-had-was-lost.md), every restore turns retention off.

`histories/in_place_brings_back_a_shorter_retention.py`, in `testing/reproductions`, has three cases. None of them leaves the group shut for long.
