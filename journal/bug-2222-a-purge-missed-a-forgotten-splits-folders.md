# Bug 2222: a purge missed a forgotten split's folders

Status: fixed. Found by a tester of operators' tools.

After an unsafe recovery had forgotten a split, `erase --now` said that a van's bytes were gone from the archive. A child's folder still had its report.

**Cause.** A root looked after the folders of lost shards only after a restore in place.

**Fix.** It also takes the children that its directory lacks, and that [their parent's backup disowns](bug-2220-a-restore-went-on-from-a-forgotten-split.md). Their objects are purged and expire as any lost history's do.
Their backups may have commands and results too, and no log is left to replace them. If one has any of an erased vehicle's, the purge waits, and `status` names the folders to delete.
The servers do not delete a backup themselves, since a keeper would then wait for it, and nothing would disown that shard's children.

**Cost.** After any unsafe recovery, a root's sweep lists the backups' folders, and reads those of forgotten children and their parents.

**Test.** `histories/recovery_forgets_a_split.py purge`, also with `mail`.

## A root that kept its quorum

A developer found this by reading, and another showed it on real processes. `erase --now` exited 0, and left two vans' given-up reports in the grandchildren's folders.

**Cause.** Such a root has no cut. So it purged those folders only up to the erasure's number, and recorded no erasure at all of a van that it had never known.

**Fix.** After any unsafe recovery, a closed root with no cut records each erasure of all a van's reports, with `Asked::WITHOUT_A_CUT` in the cut's place.
That takes all the van's reports from a lost shard whose backup is from before that recovery. It means no more than before in any live shard. No format changes.
It needs group version 3. Before that `erase --now` cannot succeed, and says to repeat it after the upgrade.

A real cut was not built, since it would make the root name a loss that it never had.

**Cost.** Such a root writes its history again for an erasure that finds nothing in it, as one with a cut does.

**Test.** `histories/whole_root_purges_a_forgotten_split.py`. Two set-ups failed first. With two servers in one site, the planner moved the root in most runs.
With all three of the root's survivors on snapshots, the root saw its later backup and rightly served nothing. So most of its servers must only have been off.
