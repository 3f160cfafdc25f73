# Bug 45: a shard's archive was unreadable after a lost purge

Status: fixed. Found by the review of 7bb62ac.

A purge gives every object a new name. After a restore or an unsafe recovery had undone one, the shard named objects that were gone, and `status` advised giving them up.

Only a new purge looked for their successors. `restore` began one for some shards only, an unsafe recovery began none, and one object with no successor held up the rest.

Every sweep now reports the missing objects of which the store has another version, and the leader *mends* each: it has the object made again from that version, under the same segment id. That needs no erasure, and one segment does not wait for another. `status` does not call such an object damaged, and `unsafe-recover --history` does not give it up if any version can be read. A restore from the archive copies those versions too.

It costs one more writing of each such object. What the lost purge left stays in the store as a spare until it expires, or holds a report that is erased.

`restore_strands_purged_archive.py`, `restore_strands_purged_parent.py`, `restore_purge_sticks_on_expired_object.py` and `unsafe_recovery_strands_purged_archive.py` show the four ways in.
