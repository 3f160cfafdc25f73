# Bug 882: a split dropped the endings that were owed

Status: fixed. Found by a tester of the ways back.

A shard split after an unsafe recovery, before its store was back. A revoked van and a replaced key were then acknowledged for good.
The children copied sessions that lacked the endings, and the parent dropped its backup's records, since a closed shard changes no session.

A shard now closes only once it has repeated its endings. That holds for a lost `Close` too, which used to be drafted at once, even with two voters.
Its children may be open meanwhile, so such a parent answers only calls about its history. Passing the records on to the children was the other option, and needed a new format.

The cost is that a split, and a rekey during one, wait for the store after an unsafe recovery. The shard's vehicles already did.

The test is `endings::a_shard_that_splits_before_its_store_is_back_hands_its_endings_to_its_children`.
