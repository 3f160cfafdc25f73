# Bug 1465: a roll before an unsafe recovery still revived a credential

Status: fixed. Found by a tester of bug 1347's fix.

**How it showed.** Only the lost servers and the backups knew that a reader was revoked. After a roll and an unsafe recovery it was served again, if `recover` had come first, or if the survivors had missed a move of the archive.
While fixing it we found a third way: the lost servers answer from empty disks, so that the roll needs no `--without`.

**Cause.** The roll guessed whether the backups needed reading, and read only the store that the survivors named. Bugs 1345, 1347 and 1464 had each added a guard to one command, and each knew one kind of note and one move.

**Fix.** Every roll reads the backups. `archiving/trail.rs` is the one place that says where those are, for `root roll` and `unsafe-recover` alike. It follows any number of moves, by the stores' notes and the folder's.
A note stands until its store shows a later use. A server judges that, with the code by which its shards do. The survivors' own settings count only where the store cannot be read, since a pause or a `recover` makes them seem new.
The store also says which shards have backups, so a split that the survivors missed hides none.

**Cost.** A roll reads one backup of each shard. If a store cannot be read, it asks only if a server is left out, a shard has no leader, or the group has been recovered.

**Test.** `histories/roll_revives_a_credential.py` with `recover`, `emptied`, `moved` and `moved unnoted`.
