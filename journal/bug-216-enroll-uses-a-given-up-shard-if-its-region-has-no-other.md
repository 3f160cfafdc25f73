# Bug 216: `enroll` uses a given-up shard if its region has no other

Status: open. A tester of the fix of [bug 205](bug-205-enroll-chose-a-shard-that-was-given-up.md) found it.

A region lost all its servers, and got five new ones in the same sites. All its shards were given up, and `status` said that the group was healthy. `enroll` there wrote a vehicle's credentials, and then failed, saying that the name had been taken meanwhile. It advised a new name, which fared the same.

`roots_near` only prefers a shard that is not given up, and `enroll` does not check the one that it gets. The name stays in the ledger, so `register` fails too until its line is deleted.

No fix has been tried. Add a site with a new name to the region, which gets a sound shard. `enroll` then works, but warns that `add --resume` would give the old site a shard, which it does not.

`commands/enroll_in_a_region_that_was_given_up.py` shows it, and is expected to fail.
