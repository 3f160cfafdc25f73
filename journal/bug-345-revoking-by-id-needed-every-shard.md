# Bug 345: revoking by session id needed every shard

Status: fixed. Found by a tester of the fix of bug 325, which caused it.

`revoke ID --unregistered` failed while an unrelated shard was down, for a vehicle that had never reported. It had revoked the session, and went on to block the word as a name.

It no longer does that if the folder lists the word as a vehicle's session id.

`commands/revoke_by_id_needs_every_shard.py` is broken without the fix.
