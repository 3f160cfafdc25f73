# Bug 216: `enroll` used a given-up shard if its region had no other

Status: fixed. A tester of the fix of [bug 205](bug-205-enroll-chose-a-shard-that-was-given-up.md) found it.

A region lost all its servers, and got five new ones in the same sites. All its shards were given up, and `status` said that the group was healthy. `enroll` there wrote a vehicle's credentials, and then failed, saying that the name had been taken meanwhile. It advised a new name, which fared the same.

`roots_near` only prefers a shard that is not given up, and `enroll` did not check the one that it got. The name stayed in the ledger, so `register` failed too.

`enroll` now checks each vehicle's shard before it keeps anything, with the root key or an enroller's. The error says to add a site with a new name to the region, which gets a sound shard.
The warning that follows no longer says that `add --resume` would give the old site one. With the group out of reach `enroll` still cannot tell, as in bug 205.

`commands/enroll_in_a_region_that_was_given_up.py` shows it, and takes the way on.
