# Bug 3026: each enrolment uploaded its shard's whole backup

Status: fixed. Found by a stress test of large shards.

An enrolment asks for a backup, and a backup had every session: 9.8 MB for 300,000 vehicles, and 46 MB for 1.4 million.

**The fix.** From 10,000 sessions on, a leader writes them once, as a base beside its backups. A backup's file then names that base by its hash, and has only the sessions that differ. The tag covers the whole backup as before, so every reader gets just what it did, and earlier files have no base. The leader keeps a 16-byte digest of each session, and not the base.
It writes a new base once the backups since have had as many sessions as the base has, which is the rule of checkpoints on disk.

| Vehicles in the shard | The first backup | Each enrolment |
|---|---|---|
| 40,000 | 1.3 MB | 2.1 to 3.7 kB |
| 300,000 | 9.8 MB | 2.3 to 2.4 kB |

Those vehicles were parked. A backup also has each vehicle that has reported since the base, at 33 bytes. So a shard whose vehicles are all moving gains nothing, and every backup still has the whole manifest and mailboxes.

| Option | Why not |
|---|---|
| A chain of increments | Every reader would need each link, and one lost link loses all the later ones. It gains only where the moving vehicles change often |
| A backup of endings alone, with stale counts | Restores and recoveries rely on a backup's sessions being as of its entry |
| Compress against the last backup | The base would have mailboxes in it, which purges must then reach |
| Keep the base in a folder of its own | Only one listing can show that it is in the same store as the backup, after a bad mount |

[Bug 3580](bug-3580-a-backup-landed-without-its-base.md) ties a backup to the store that has its base.

**Tests.** `archive/enrolment_uploads_a_whole_backup.py`, and `backups_share_a_base_…` in the simulation. Storms use a base from three sessions on, and fail if a latest backup ever lacks its own.
