# Bug 3580: a backup landed in the store without its base

Status: fixed. Found by storm 3411112 at f5dee396.

A shard's latest backup named a `.sessions` file that the store lacked, so it could not be restored until the next backup.
A server saw another store, which had the group's mark, from 100.9 s to 125.9 s. The backup was begun at 125.3 s.

**Cause.** The leader listed the backups, wrote a [base](bug-3026-a-backup-costs-what-has-changed.md) and checked it, all in the other store. The spell then ended, and the backup itself went to the real one.
If the first listing had been empty, the last check had no earlier backup to miss, so the backup even counted as done. A shared layout could be left behind in the same way.

**Fix.** A backup that names other objects is a multipart upload, which can be finished only in the store where it began. The leader looks for those objects before it begins the upload, and again before it finishes it.
One spell elsewhere cannot cover both looks and spare the beginning, as in [bug 795](bug-795-a-backup-names-an-object-that-the-store-lacks.md).

| Option | Why not |
|---|---|
| Look afterwards, and delete or mend the backup | It is unreadable meanwhile, and stays so if the leader dies |
| Have readers fall back on an earlier backup | That may lack a revocation |
| Upload a draft, and have the store copy it | Drafts need sweeping and purging, and a folder's copy is two requests |

**Cost.** Such a backup makes three or four more requests. One that is whole makes no more.

**Not covered.** Two spells within one backup, and a bucket that has no multipart uploads. [Bug 3602](bug-3602-a-backup-in-another-store-counted.md) tells what became of those, and of a backup that goes wholly to another store.

**Test.** `a_backup_never_lands_without_its_pieces_…` in the simulation ends a spell after each number of requests from 1 to 24. The storms' check was right, and is unchanged.
