# Bug 2224: a forgotten site came back with its revoked vans

Status: fixed. Found by a tester of operators' tools. Release 0.2.0 has it too.

An unsafe recovery went on from disks from before a site was added. The site was added again, and got the same prefix with an empty shard. A revoked key and a replaced one were both acknowledged, though the store's backups had ended them.

**Cause.** Only a log that is cut repeats its backup's endings. The new log had no cut, and its first backup outranked the old one.

**Fix.** In a group that has had an unsafe recovery, `add` has a server read the backups under the new shard's id, with their children's. It repeats their revoked and replaced keys before it confirms the shard, which serves nobody until then.
A backup from before the last cure can end keys, but gives none. The new shard's backup also [disowns the old one's children](bug-2220-a-restore-went-on-from-a-forgotten-split.md).

**Cost.** Such a group gives a new site no shard while that region's store cannot be read. Until an upgrade is finalised it goes on, and says what to repeat.

**Reads by date** were short too, since the new shard had no lost span. Its log cannot tell that its prefix had another, and a span for every site that is added after a recovery would refuse too much.
So `add` now [reserves the prefix](bug-2320-a-forgotten-sites-prefix-went-to-another.md), as a restore in place did. A shard under a reserved prefix refuses dates from before its log began. Queries did so already, and the feed and exports now do too.

**Tests.** `histories/recovery_forgets_a_site.py`, also with `split` and `dates`.
