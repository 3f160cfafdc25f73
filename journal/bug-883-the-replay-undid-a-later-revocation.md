# Bug 883: the backup's replay undid a later revocation

Status: fixed. Found by a tester of the ways back.

The lost entries had replaced a van's key. The van was revoked after the unsafe recovery, while the store was away. The shard then repeated the new key, which ends a revocation, and `revoke` exited 0.

A session's record cannot say whether its revocation came before or after the cut. Keeping every revocation would refuse a van that was revoked and then refitted.
So a shard that owes endings now changes no key: `revoke`, `enroll` and `enroll --replace` wait for the replay, and fail if the store stays away. No vehicle of that shard is served meanwhile.

The test is `endings::a_revocation_after_the_recovery_outlasts_an_earlier_new_key_in_the_backup`.
