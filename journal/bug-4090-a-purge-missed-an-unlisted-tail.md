# Bug 4090: `erase --now` succeeded beside a tail that the store did not list

Status: fixed for the tails that the leader's server knows of. Found by a tester who tried earlier suspicions.

A purge went only by listings, though the leader had itself sent that tail.

**Fix.** A server remembers each tail that it has sent or seen. If a listing no longer shows one, it asks for it by name. One that is there counts as damaged, since a restore would miss it, so it is sent again and deleted. A purge does not end until each such tail is gone.

A server that has never seen the tail cannot know of it, so a store must still [list what it has](../docs/limits.md#the-stores-listings). To keep the names in the backup would outlast a failover, but a busy shard has 36,000.

**Test.** `archive/erase_now_succeeds_beside_an_unlisted_tail.py`.
