# Bug 205: `enroll` with the root key chose a shard that was given up

Status: fixed.

Found by a tester of the fix of bug 186.

One of a site's two shards was given up. `enroll` from the authority's folder still put vehicles there. It wrote their credentials, and then failed, saying that the names had been taken meanwhile. An enroller's credential chose the sound shard.

The command chose from the folder's own layout, which has no unsafe recoveries. It already asked the servers for their directories, and it now takes from those the unsafe recoveries that the root key has signed.

With the group out of reach it still cannot tell. The [guide](../docs/operating.md) says to name another site as `--home` then.

`commands/enroll_beside_a_given_up_shard.py` shows it on real processes.
