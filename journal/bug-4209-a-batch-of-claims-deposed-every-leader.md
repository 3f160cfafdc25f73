# Bug 4209: after a large move between gateways, a batch of claims deposed every leader

Status: fixed. A tester of the core found it, with 24,000 vehicles that moved and were claimed 4,000 at a time.

Once a shard had 32,768 stops, each new one searched them all for the oldest. A batch took its leader about a second, so it was replaced before it had proposed anything, and the repeat did the same to the next.

A table that has been full now keeps its stops in order too, in memory only. It displaces just what the search did, so earlier releases stay in step. That takes about 2 MB more in such a shard.

The tests are `gateways/claims_after_a_large_move_depose_every_leader.py`, and `a_full_table_forgets_what_a_search_of_it_would` for the order.
