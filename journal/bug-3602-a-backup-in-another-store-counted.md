# Bug 3602: a backup that went to another store counted for an hour

Status: fixed in part. Found by seed 12 of the storms of tails, once [their forced rekey](tests-edited-late-in-0.4.0.md) was put back. [Bug 3580](bug-3580-a-backup-landed-without-its-base.md) had foreseen it.

A vehicle got a new key at 177 s, while a server saw another store with the group's mark, from 174 s to 181 s. Every server was lost at 530 s, and the restored group did not have that key.
The backup had counted as done, and an idle shard renews its backup only hourly. The rekey changed only the storm's timing.

**Fix.** A leader looks for its last backup once that is a minute old, and each time that its age has doubled. If the store lists neither it nor a later one, the leader makes another.
So the real store has it within a minute of the fault's end, or within as long as the fault lasted. That also replaces a backup that was deleted.

**Cost.** Six listings an hour for an idle shard, and two between a busy one's rounds of tails. None if the archive's age is a minute or less.

| Option | Why not |
|---|---|
| Fail a backup if the store lacks the leader's last one | A new leader has none, and a deleted backup would stop all later ones |
| Have a server in another site find each backup, as for objects | It is the whole cure, but needs a new message, and every confirmation would wait for a second site |

**Still open.** Meanwhile the backup counts, so a revocation or an erasure may be confirmed though the real store lacks it.
Bug 3580's other two cases also stand, by reading, and have no test. With two such faults within one backup, or one in a bucket that has no multipart uploads, a backup can land without its base.

**Tests.** The last two in the simulation's `backups.rs`. The second is expected to fail. Seed 12 now passes, and so did 24 new storms of tails from seed 850000, and four of restores from 850108.
